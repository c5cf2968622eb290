// Lends the state of a group, uses it in a distant transaction, and restores it.
// docs/internals/districts.md has the protocol.
#include <algorithm>

#include "authority/editor/store_editor.h"
#include "core/planted_bugs.h"

namespace nimbara {
namespace {

proto::Object make_lent_copy(Object root) {
  root.session = {};
  root.partition = {};
  root.epoch = {};
  root.grant_index = {};
  root.tick = {};
  proto::Object copy = to_proto(root);
  copy.mutable_data()->clear_input();
  return copy;
}

void check_links(const ObjectStore& store, const proto::Loan& loan) {
  HashSet<std::uint64_t> root_ids;
  for (const proto::Object& root : loan.roots()) root_ids.insert(root.id());
  for (const proto::Object& root : loan.roots()) {
    const Object* borrowed = store.find(ObjectId{root.id()});
    if (borrowed == nullptr) continue;
    for (const std::uint64_t link : borrowed->data->links()) {
      if (root_ids.contains(link)) continue;
      throw_rejection(proto::VERDICT_INVALID_OPERATION,
                      "borrowed object {} is linked to object {} outside its loan", root.id(),
                      link);
    }
  }
}

}  // namespace

void StoreEditor::lend_group(const Operation::Lend& lend) {
  const Object& root = touch_object(ObjectId{lend.root()});
  const std::vector<ObjectId> members = store_.collect_group(root);
  if (!root.is_root() || lend.borrower() == 0 ||
      std::ranges::binary_search(members, ObjectId{lend.borrower()})) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "lent object {} is held, or borrower {} is 0 or in its group", lend.root(),
                    lend.borrower());
  }
  claim_id(lend.id());
  auto message = std::make_shared<proto::Message>();
  message->set_id(lend.id());
  message->set_sender(lend.root());
  message->set_target(lend.borrower());
  proto::Loan& loan = *message->mutable_loan();
  loan.set_lender_shard(to_number(writer_.shard));
  loan.set_next_shard(lend.borrower_shard());
  for (const ObjectId id : members) {
    *loan.add_roots() = make_lent_copy(store_.get(id));
    pack_contents(id, *message);
    edit_data(id).set_borrower(lend.borrower());
  }
  *loan.mutable_lent_roots() = loan.roots();
  remember_message(MessageId{lend.id()});
  store_.put_message(std::move(message));
}

void StoreEditor::insert_loans(std::span<const std::uint64_t> message_ids) {
  for (const std::uint64_t number : message_ids) {
    const MessageId id{number};
    const auto entry = store_.get_messages().find(id);
    if (entry == store_.get_messages().end() || !entry->second->has_loan() ||
        entry->second->is_returned()) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "message {} is not a pending loan", number);
    }
    touch_possibly_lent_object(ObjectId{entry->second->target()});
    open_loans_.push_back(entry->second);
    remember_message(id);
    store_.erase_message(id);
  }
  for (const auto& message : open_loans_) {
    for (const proto::Object& copy : message->loan().roots()) {
      Object root = from_proto(copy);
      root.session = writer_.session;
      root.partition = writer_.partition;
      const Object* lent_root = store_.find(root.id);
      replaced_roots_.try_emplace(root.id,
                                  lent_root != nullptr ? std::optional(*lent_root) : std::nullopt);
      store_.put(std::move(root));
    }
    unpack_contents(*message);
  }
}

void StoreEditor::extract_loans() {
  // Before any change, so that a node can still undo the transaction.
  for (const auto& opened : open_loans_) check_links(store_, opened->loan());
  for (const auto& opened : open_loans_) {
    auto message = std::make_shared<proto::Message>(*opened);
    proto::Loan& loan = *message->mutable_loan();
    message->clear_items();
    loan.clear_roots();
    for (const proto::Object& copy : opened->loan().roots()) {
      const Object* root = store_.find(ObjectId{copy.id()});
      if (root == nullptr) continue;
      *loan.add_roots() = make_lent_copy(*root);
      pack_contents(root->id, *message);
    }
    store_.put_message(std::move(message));
  }
  remove_borrowed_roots();
}

void StoreEditor::remove_borrowed_roots() {
  for (auto& [id, lent_root] : replaced_roots_) {
    if (lent_root) {
      store_.put(std::move(*lent_root));
    } else {
      store_.erase(id);
    }
  }
  replaced_roots_.clear();
  open_loans_.clear();
}

void StoreEditor::consume_loan(const proto::Message& message, bool is_refused) {
  const MessageId id{message.id()};
  touch_possibly_lent_object(ObjectId{message.target()});
  if (is_refused == message.is_returned()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "loan {} must be refused by its borrower, and accepted by its lender",
                    message.id());
  }
  remember_message(id);
  if (is_refused) return store_.put_message(make_returned_message(message));
  store_.erase_message(id);
  const proto::Loan& loan = message.loan();
  auto copy = loan.roots().begin();
  for (const proto::Object& lent_copy : loan.lent_roots()) {
    Object& root = touch_possibly_lent_object(ObjectId{lent_copy.id()});
    if (copy == loan.roots().end() || copy->id() != lent_copy.id()) {
      store_.erase(root.id);
      continue;
    }
    auto data = std::make_shared<proto::ObjectData>(copy->data());
    if (root.data->has_input()) *data->mutable_input() = root.data->input();
    if (is_bug_planted("loan_restores_old_balance")) data->set_balance(root.data->balance());
    root.data = std::move(data);
    ++copy;
  }
  unpack_contents(message);
}

void StoreEditor::update_lent_root(Operation::Update update) {
  Object& root = touch_possibly_lent_object(ObjectId{update.object()});
  auto data = std::make_shared<proto::ObjectData>(*root.data);
  if (update.has_server_state()) data->set_server_state(update.server_state());
  update.clear_object();
  update.clear_server_state();
  if (update.ByteSizeLong() != 0) check_not_lent(root);
  check_section_sizes(root.id, *data);
  root.data = std::move(data);
}

void StoreEditor::pack_contents(ObjectId holder, proto::Message& message) {
  for (const ObjectId id : store_.collect_contents(holder)) {
    remember_object(id);
    *message.add_items() = to_proto(store_.get(id));
    store_.erase(id);
  }
}

void StoreEditor::unpack_contents(const proto::Message& message) {
  for (const proto::Object& item : message.items()) {
    highest_tick_ = std::max(highest_tick_, Tick{item.tick()});
    remember_object(ObjectId{item.id()});
    store_.put(from_proto(item));
  }
}

void check_not_lent(const Object& root) {
  if (root.is_lent()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} is lent to object {}",
                    to_number(root.id), root.data->borrower());
  }
}

}  // namespace nimbara
