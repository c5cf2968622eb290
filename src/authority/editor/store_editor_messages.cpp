// The operations that send and consume messages.
#include <algorithm>

#include "authority/editor/store_editor.h"
#include "core/limits.h"
#include "protocol/codec/rules.h"

namespace nimbara {

void StoreEditor::send_message(const Operation::SendMessage& send) {
  const ObjectId sender{send.sender()};
  if (!touch_object(sender).is_root()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "sender {} is not a root", send.sender());
  }
  if (send.payload().size() > max_state_section_byte_count) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "a payload has {} bytes; the limit is {}",
                    send.payload().size(), max_state_section_byte_count);
  }
  check_not_negative(send.amount());
  claim_id(send.id());
  add_amounts(sender, -send.amount(), 0);

  auto message = std::make_shared<proto::Message>();
  message->set_id(send.id());
  message->set_sender(send.sender());
  message->set_target(send.target());
  message->set_amount(send.amount());
  message->set_payload(send.payload());
  for (const std::uint64_t item : send.items()) {
    const ObjectId id{item};
    const Object& object = touch_object(id);
    if (send.allows_nested_items() && send.items_size() == 1 && !object.is_root() &&
        store_.get_root(object).id == sender) {
      touch_object(object.holder);
    } else {
      check_holder(object, send.sender());
    }
    (*message->add_items() = to_proto(store_.get(id))).set_holder(0);
    pack_contents(id, *message);
    store_.erase(id);
  }
  remember_message(MessageId{send.id()});
  store_.put_message(std::move(message));
}

void StoreEditor::consume_message(const Operation::ConsumeMessage& consume) {
  const MessageId id{consume.id()};
  const auto entry = store_.get_messages().find(id);
  if (entry == store_.get_messages().end()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "message {} is not pending", consume.id());
  }
  const std::shared_ptr<const proto::Message> message = entry->second;
  if (message->has_loan()) return consume_loan(*message, consume.is_refused());
  const ObjectId target{message->target()};
  if (!touch_object(target).is_root() ||
      (consume.is_refused() && message->is_returned() &&
       !Rules{writer_.rules_version}.allows_refusal_of_returned_messages)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "message {} has a held target, or is refused after its return", consume.id());
  }
  remember_message(id);
  if (consume.is_refused()) {
    store_.put_message(make_returned_message(*message));
    return;
  }
  store_.erase_message(id);
  add_amounts(target, message->amount(), 0);
  for (const proto::Object& in_transit : message->items()) {
    Object item = from_proto(in_transit);
    if (item.is_root()) item.holder = target;
    highest_tick_ = std::max(highest_tick_, item.tick);
    remember_object(item.id);
    store_.put(std::move(item));
    // A return ignores the limit on held objects, so that the sender keeps its own items.
    if (!message->is_returned()) check_containment(ObjectId{in_transit.id()});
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
