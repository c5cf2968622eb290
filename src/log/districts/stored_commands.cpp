#include "log/districts/stored_commands.h"

#include "protocol/codec/user_rows.h"

namespace nimbara::shard {

ObjectId get_command_target(const proto::Message& message) {
  proto::MessagePayload payload;
  const bool has_command = payload.ParseFromString(message.payload()) &&
                           is_user_command(payload.staff().command()) &&
                           !payload.staff().has_result();
  return has_command ? ObjectId{payload.staff().target()} : ObjectId{};
}

std::set<ObjectId> select_stored_command_targets(const Authority& authority,
                                                 const std::set<ObjectId>& characters) {
  std::set<ObjectId> targets;
  if (characters.empty()) return targets;
  const auto add_target = [&](const proto::Message& message) {
    const ObjectId target{message.target()};
    if (target != ObjectId{} && characters.contains(target) &&
        get_command_target(message) == target) {
      targets.insert(target);
    }
  };
  const ObjectStore& store = authority.get_store();
  for (const ObjectId character : characters) {
    for (const auto& queued : store.get_message_table().collect_queue(character))
      add_target(*store.get_messages().at(queued.id));
  }
  for (const auto& [key, forwarded] : authority.get_metadata().transfers.forwarded_messages)
    add_target(forwarded->message());
  return targets;
}

std::set<ObjectId> list_remote_command_targets(const Authority& authority) {
  std::set<ObjectId> targets;
  const ObjectStore& store = authority.get_store();
  const auto add_target = [&](const proto::Message& message) {
    const ObjectId target{message.target()};
    // A later release saves the epoch, so its messages need no parsing.
    if (message.sender_epoch() == 0 && target != ObjectId{} &&
        get_command_target(message) == target && !store.has_root(target)) {
      targets.insert(target);
    }
  };
  for (const auto& [id, message] : store.get_messages()) add_target(*message);
  for (const auto& [key, forwarded] : authority.get_metadata().transfers.forwarded_messages)
    add_target(forwarded->message());
  return targets;
}

}  // namespace nimbara::shard
