#include "log/districts/existence_reporter.h"

#include <algorithm>

#include "core/recovery_term.h"
#include "protocol/game.pb.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_remembered_deletion_count = 65'536;

const proto::Object* find_copy(const google::protobuf::RepeatedPtrField<proto::Object>& objects,
                               ObjectId id) {
  const auto copy = std::ranges::find(objects, to_number(id), &proto::Object::id);
  return copy == objects.end() ? nullptr : &*copy;
}

// Returns id 0 for an item of a message other than a loan.
std::optional<ObjectId> find_root(const proto::Message& message, ObjectId id) {
  if (find_copy(message.loan().roots(), id) != nullptr) return id;
  std::optional<ObjectId> root;
  while (const proto::Object* item = find_copy(message.items(), root.value_or(id)))
    root = ObjectId{item->holder()};
  return root;
}

}  // namespace

std::vector<ObjectId> collect_lent_roots(const proto::Record& record, const ObjectStore& store) {
  std::vector<ObjectId> ids;
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    for (const proto::Operation& operation : transaction.operations()) {
      const Object* root =
          operation.has_lend() ? store.find(ObjectId{operation.lend().root()}) : nullptr;
      if (root != nullptr) std::ranges::copy(store.collect_group(*root), std::back_inserter(ids));
    }
  }
  return ids;
}

std::optional<proto::ExistenceAnswer> ExistenceReporter::answer_query(
    const proto::ExistenceQuery& query) {
  const ObjectStore& store = authority_.get_store();
  const ObjectId id{query.object()};
  const Object* object = store.find(id);
  proto::ExistenceAnswer answer;
  *answer.mutable_query() = query;
  answer.set_has_forced_recovery(has_forced_recovery());
  if (query.is_loan()) {
    answer_loan_query(id, answer);
  } else if (object != nullptr &&
             (!object->is_lent() || object->data->kind() == proto::KIND_PLAYER_CHARACTER)) {
    answer.set_root(to_number(store.get_root(*object).id));
    answer.set_is_resident(true);
  } else if (deleted_ids_.contains(id)) {
    answer.set_is_deleted(true);
  } else if (const auto absence = absences_.find(id);
             absence != absences_.end() && object == nullptr) {
    absence->second.is_used = true;
    answer.set_absent_since_us(absence->second.start_time_us);
  } else if (const std::optional<ObjectId> root = find_root_in_messages(id)) {
    answer.set_root(to_number(*root));
  } else if (object != nullptr || is_in_outbox(id)) {
    return std::nullopt;
  } else {
    answer.set_absent_since_us(absences_[id].start_time_us = proposer_.get_world_time_us());
  }
  return answer;
}

// A restore lowers the term, and a log of release 0.3.0 lists no recoveries.
bool ExistenceReporter::has_forced_recovery() const {
  const proto::LogLineage& lineage = authority_.get_metadata().lineage;
  return !lineage.recoveries().empty() || has_recovery_between(0, lineage.leader_term());
}

void ExistenceReporter::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (result.verdict != proto::VERDICT_ACCEPTED) return;
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    for (const proto::Operation& operation : transaction.operations()) {
      if (operation.has_create()) absences_.erase(ObjectId{operation.create().object().id()});
      if (operation.has_delete_object())
        remember_deletion(ObjectId{operation.delete_object().object()});
    }
  }
  if (absences_.empty() && loan_absences_.empty()) return;
  for (const ObjectId id : collect_lent_roots(record, authority_.get_store()))
    loan_absences_.erase(id);
  for (const proto::SealedGroup& group : record.import_entries().groups())
    end_absences(group.objects());
  for (const proto::ForwardedMessage& forwarded : record.import_entries().messages()) {
    end_absences(forwarded.message().items());
    end_absences(forwarded.message().loan().roots());
    for (const proto::Object& root : forwarded.message().loan().lent_roots())
      loan_absences_.erase(ObjectId{root.id()});
  }
}

void ExistenceReporter::erase_unused_absences() {
  for (auto* absences : {&absences_, &loan_absences_}) {
    std::erase_if(*absences, [](const auto& entry) { return !entry.second.is_used; });
    for (auto& [id, absence] : *absences) absence.is_used = false;
  }
}

void ExistenceReporter::answer_loan_query(ObjectId root, proto::ExistenceAnswer& answer) {
  if (!loan_absences_.contains(root) && has_loan(root)) return answer.set_root(to_number(root));
  Absence& absence =
      loan_absences_.try_emplace(root, Absence{proposer_.get_world_time_us()}).first->second;
  absence.is_used = true;
  answer.set_absent_since_us(absence.start_time_us);
}

bool ExistenceReporter::has_loan(ObjectId root) const {
  const auto is_loan = [&](const proto::Message& message) {
    return find_copy(message.loan().lent_roots(), root) != nullptr;
  };
  return std::ranges::any_of(authority_.get_store().get_messages(),
                             [&](const auto& entry) { return is_loan(*entry.second); }) ||
         std::ranges::any_of(authority_.get_metadata().transfers.forwarded_messages,
                             [&](const auto& entry) { return is_loan(entry.second->message()); });
}

std::optional<ObjectId> ExistenceReporter::find_root_in_messages(ObjectId id) const {
  for (const auto& [message_id, message] : authority_.get_store().get_messages()) {
    // A lent character's own shard reports it, unless a forced recovery has lost it.
    const proto::Object* lent = find_copy(message->loan().roots(), id);
    if (lent != nullptr && message->is_returned() &&
        lent->data().kind() == proto::KIND_PLAYER_CHARACTER)
      continue;
    if (const std::optional<ObjectId> root = find_root(*message, id)) return root;
  }
  return std::nullopt;
}

bool ExistenceReporter::is_in_outbox(ObjectId id) const {
  const TransferState& transfers = authority_.get_metadata().transfers;
  const auto is_in_group = [&](const auto& entry) {
    return find_copy(entry.second->objects(), id) != nullptr;
  };
  const auto is_in_message = [&](const auto& entry) {
    return find_root(entry.second->message(), id).has_value();
  };
  return std::ranges::any_of(transfers.sealed_groups, is_in_group) ||
         std::ranges::any_of(transfers.forwarded_messages, is_in_message);
}

void ExistenceReporter::end_absences(
    const google::protobuf::RepeatedPtrField<proto::Object>& objects) {
  for (const proto::Object& object : objects) absences_.erase(ObjectId{object.id()});
}

void ExistenceReporter::remember_deletion(ObjectId id) {
  deleted_ids_.insert(deletion_order_.emplace_back(id));
  if (deletion_order_.size() <= max_remembered_deletion_count) return;
  deleted_ids_.erase(deletion_order_.front());
  deletion_order_.pop_front();
}

}  // namespace nimbara::shard
