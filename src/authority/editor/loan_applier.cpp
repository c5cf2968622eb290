#include "authority/editor/loan_applier.h"

#include <algorithm>

#include "objects/rejection.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/rules.h"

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

void lend_group(FencedStore& store, const proto::Operation::Lend& lend) {
  ObjectStore& objects = store.get_objects();
  const Object& root = store.touch_object(ObjectId{lend.root()});
  const std::vector<ObjectId> members = objects.collect_group(root);
  if (!root.is_root() || lend.borrower() == 0 ||
      std::ranges::binary_search(members, ObjectId{lend.borrower()})) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "lent object {} is held, or borrower {} is 0 or in its group", lend.root(),
                    lend.borrower());
  }
  store.claim_id(lend.id());
  auto message = std::make_shared<proto::Message>();
  message->set_id(lend.id());
  message->set_sender(lend.root());
  message->set_target(lend.borrower());
  if (Rules{store.get_writer().rules_version}.saves_sender_epochs)
    message->set_sender_epoch(to_number(root.epoch));
  proto::Loan& loan = *message->mutable_loan();
  loan.set_lender_shard(to_number(store.get_writer().shard));
  loan.set_next_shard(lend.borrower_shard());
  for (const ObjectId id : members) {
    *loan.add_roots() = make_lent_copy(objects.get(id));
    store.pack_contents(id, *message);
    store.edit_data(id).set_borrower(lend.borrower());
  }
  *loan.mutable_lent_roots() = loan.roots();
  store.get_undo_log().remember_message(MessageId{lend.id()});
  objects.put_message(std::move(message));
}

void LoanApplier::insert_loans(FencedStore& store, std::span<const std::uint64_t> message_ids) {
  ObjectStore& objects = store.get_objects();
  for (const std::uint64_t number : message_ids) {
    const MessageId id{number};
    const auto entry = objects.get_messages().find(id);
    if (entry == objects.get_messages().end() || !entry->second->has_loan() ||
        entry->second->is_returned()) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "message {} is not a pending loan", number);
    }
    store.touch_possibly_lent_object(ObjectId{entry->second->target()});
    open_loans_.push_back(entry->second);
    store.get_undo_log().remember_message(id);
    objects.erase_message(id);
  }
  for (const auto& message : open_loans_) {
    for (const proto::Object& copy : message->loan().roots()) {
      Object root = from_proto(copy);
      root.session = store.get_writer().session;
      root.partition = store.get_writer().partition;
      store.get_undo_log().insert_borrowed_root(std::move(root));
    }
    store.unpack_contents(*message);
  }
}

void LoanApplier::extract_loans(FencedStore& store) {
  ObjectStore& objects = store.get_objects();
  // Before any change, so that a node can still undo the transaction.
  for (const auto& opened : open_loans_) check_links(objects, opened->loan());
  for (const auto& opened : open_loans_) {
    auto message = std::make_shared<proto::Message>(*opened);
    proto::Loan& loan = *message->mutable_loan();
    message->clear_items();
    loan.clear_roots();
    for (const proto::Object& copy : opened->loan().roots()) {
      const Object* root = objects.find(ObjectId{copy.id()});
      if (root == nullptr) continue;
      *loan.add_roots() = make_lent_copy(*root);
      store.pack_contents(root->id, *message);
    }
    objects.put_message(std::move(message));
  }
  store.get_undo_log().remove_borrowed_roots();
  discard_loans();
}

}  // namespace nimbara
