#include "script/bindings/message_calls.h"

#include <fmt/core.h>

#include "game/transaction/events.h"

namespace nimbara::script {

proto::Value describe_message(const proto::Message& message, const proto::Value& arguments) {
  proto::Value items;
  proto::Value::List& list = *items.mutable_list();
  for (const proto::Object& item : message.items()) {
    if (item.holder() == 0) list.add_elements()->set_object(item.id());
  }
  return game::make_table_value({{"sender", game::make_object_value(ObjectId{message.sender()})},
                                 {"arguments", arguments},
                                 {"money", game::make_integer_value(message.amount())},
                                 {"items", items}});
}

Call make_return_call(const proto::Message& message, const proto::MessagePayload::Script& payload) {
  return make_call(HandlerType::message_return, payload.name(), ObjectId{message.target()},
                   {describe_message(message, payload.arguments())});
}

std::string describe_waiting_return(const Call& call) {
  return fmt::format(
      "object {} is full of kept on_message_return calls, so a returned '{}' waits until they "
      "complete or it has a handler",
      to_number(get_subject(call)), call.name());
}

}  // namespace nimbara::script
