#include "simulation/writer/loan_table.h"

#include "game/actions/loans.h"

namespace nimbara::simulation {

LoanTable::Entry& LoanTable::put_loan(std::shared_ptr<const proto::Message> message) {
  const MessageId id{message->id()};
  Entry& entry = entries_[id];
  for (const ObjectId root : std::exchange(entry.usable_root_ids, {})) loan_ids_.erase(root);
  entry.message = std::move(message);
  entry.is_stopped = std::ranges::any_of(entry.message->loan().lent_roots(),
                                         game::is_stopped_by_loan, &proto::Object::data);
  const auto& roots = entry.message->loan().roots();
  if (std::ranges::any_of(roots, game::has_pending_links, &proto::Object::data)) return entry;
  for (const proto::Object& root : roots) {
    entry.usable_root_ids.push_back(ObjectId{root.id()});
    loan_ids_[ObjectId{root.id()}] = id;
  }
  return entry;
}

void LoanTable::erase_loan(MessageId id) {
  for (const ObjectId root : entries_.at(id).usable_root_ids) loan_ids_.erase(root);
  entries_.erase(id);
}

void LoanTable::erase_loans_without_borrower(const ObjectStore& store) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [id, entry] = *next++;
    if (!store.contains(ObjectId{entry.message->target()})) erase_loan(id);
  }
}

MessageId LoanTable::find_loan(ObjectId root) const {
  const auto entry = loan_ids_.find(root);
  return entry == loan_ids_.end() ? MessageId{} : entry->second;
}

bool LoanTable::has_stale_pose(ObjectId root) const {
  const MessageId id = find_loan(root);
  return id != MessageId{} && !entries_.at(id).is_stopped;
}

std::vector<MessageId> LoanTable::collect_loans(ObjectId borrower) const {
  std::vector<MessageId> ids;
  for (const auto& [id, entry] : entries_) {
    if (ObjectId{entry.message->target()} == borrower) ids.push_back(id);
  }
  return ids;
}

}  // namespace nimbara::simulation
