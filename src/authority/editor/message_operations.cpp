#include "authority/editor/message_operations.h"

#include "authority/editor/object_checks.h"
#include "authority/editor/transfer_operations.h"
#include "core/limits.h"
#include "core/planted_bugs.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

void consume_loan(FencedStore& store, const proto::Message& message, bool is_refused) {
  ObjectStore& objects = store.get_objects();
  const MessageId id{message.id()};
  store.touch_possibly_lent_object(ObjectId{message.target()});
  if (is_refused == message.is_returned()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "loan {} must be refused by its borrower, and accepted by its lender",
                    message.id());
  }
  store.get_undo_log().remember_message(id);
  if (is_refused) return objects.put_message(make_returned_message(message));
  objects.erase_message(id);
  const proto::Loan& loan = message.loan();
  auto copy = loan.roots().begin();
  for (const proto::Object& lent_copy : loan.lent_roots()) {
    Object& root = store.touch_possibly_lent_object(ObjectId{lent_copy.id()});
    if (copy == loan.roots().end() || copy->id() != lent_copy.id()) {
      objects.erase(root.id);
      continue;
    }
    auto data = std::make_shared<proto::ObjectData>(copy->data());
    if (root.data->has_input()) *data->mutable_input() = root.data->input();
    if (is_bug_planted("loan_restores_old_balance")) data->set_balance(root.data->balance());
    root.data = std::move(data);
    ++copy;
  }
  store.unpack_contents(message);
}

}  // namespace

void send_message(FencedStore& store, const proto::Operation::SendMessage& send) {
  ObjectStore& objects = store.get_objects();
  const ObjectId sender{send.sender()};
  if (!store.touch_object(sender).is_root()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "sender {} is not a root", send.sender());
  }
  if (send.payload().size() > max_state_section_byte_count) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "a payload has {} bytes; the limit is {}",
                    send.payload().size(), max_state_section_byte_count);
  }
  check_not_negative(send.amount());
  store.claim_id(send.id());
  add_amounts(store, sender, -send.amount(), 0);

  auto message = std::make_shared<proto::Message>();
  message->set_id(send.id());
  message->set_sender(send.sender());
  message->set_target(send.target());
  message->set_amount(send.amount());
  message->set_payload(send.payload());
  if (Rules{store.get_writer().rules_version}.saves_sender_epochs)
    message->set_sender_epoch(to_number(objects.get(sender).epoch));
  for (const std::uint64_t item : send.items()) {
    const ObjectId id{item};
    const Object& object = store.touch_object(id);
    if (send.allows_nested_items() && send.items_size() == 1 && !object.is_root() &&
        objects.get_root(object).id == sender) {
      store.touch_object(object.holder);
    } else {
      check_holder(object, send.sender());
    }
    (*message->add_items() = to_proto(objects.get(id))).set_holder(0);
    store.pack_contents(id, *message);
    objects.erase(id);
  }
  store.get_undo_log().remember_message(MessageId{send.id()});
  objects.put_message(std::move(message));
}

void consume_message(FencedStore& store, const proto::Operation::ConsumeMessage& consume) {
  ObjectStore& objects = store.get_objects();
  const MessageId id{consume.id()};
  const auto entry = objects.get_messages().find(id);
  if (entry == objects.get_messages().end()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "message {} is not pending", consume.id());
  }
  const std::shared_ptr<const proto::Message> message = entry->second;
  if (message->has_loan()) return consume_loan(store, *message, consume.is_refused());
  const ObjectId target{message->target()};
  if (!store.touch_object(target).is_root() ||
      (consume.is_refused() && message->is_returned() &&
       !Rules{store.get_writer().rules_version}.allows_refusal_of_returned_messages)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "message {} has a held target, or is refused after its return", consume.id());
  }
  store.get_undo_log().remember_message(id);
  if (consume.is_refused()) {
    objects.put_message(make_returned_message(*message));
    return;
  }
  objects.erase_message(id);
  add_amounts(store, target, message->amount(), 0);
  for (const proto::Object& in_transit : message->items()) {
    Object item = from_proto(in_transit);
    if (item.is_root()) item.holder = target;
    store.get_undo_log().include_tick(item.tick);
    store.get_undo_log().remember_object(item.id);
    objects.put(std::move(item));
    // A return ignores the limit on held objects, so that the sender keeps its own items.
    if (!message->is_returned()) store.check_containment(ObjectId{in_transit.id()});
  }
}

std::shared_ptr<const proto::Message> make_returned_message(const proto::Message& message) {
  auto returned = std::make_shared<proto::Message>(message);
  returned->set_sender(message.target());
  returned->set_target(message.is_returned() ? 0 : message.sender());
  returned->set_is_returned(true);
  if (message.has_loan()) returned->mutable_loan()->set_next_shard(message.loan().lender_shard());
  return returned;
}

}  // namespace nimbara
