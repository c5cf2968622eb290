#include "authority/apply/user_applier.h"

#include "authority/apply/message_router.h"
#include "objects/rejection.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/rules.h"

namespace nimbara {

bool awaits_user_directory(const ShardMetadata& metadata, const proto::Message& message) {
  proto::MessagePayload payload;
  return ObjectId{message.target()} == user_directory_id &&
         Rules{metadata.rules_version}.has_user_directory &&
         ShardId{metadata.definition->shard()} == directory_shard && !has_goods(message) &&
         payload.ParseFromString(message.payload()) && payload.has_staff();
}

void UserApplier::change_user(const proto::ChangeUser& change) {
  const auto entry = get_store().get_messages().find(MessageId{change.message()});
  if (change.message() != 0 && (entry == get_store().get_messages().end() ||
                                !awaits_user_directory(metadata_, *entry->second))) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "message {} does not wait for the user directory", change.message());
  }
  if (change.user() != 0) metadata_.users.put_row(check_row(change, /*new_character=*/{}));
  if (change.message() == 0) return;
  auto message = std::make_shared<proto::Message>(*entry->second);
  message->set_target(change.message_target());
  message->set_payload(change.message_payload());
  store_.put_message(std::move(message));
  MessageRouter(state_, result_).route_new_message(MessageId{change.message()});
}

proto::UserRow UserApplier::check_row(const proto::ChangeUser& change,
                                      ObjectId new_character) const {
  const auto resolve_id = [&](std::uint64_t id) { return id == 0 ? new_character : ObjectId{id}; };
  const ObjectId user = resolve_id(change.user());
  proto::UserRow row;
  if (!row.ParseFromString(change.row()))
    throw_rejection(proto::VERDICT_MALFORMED, "the row of user {} is malformed", to_number(user));
  const std::uint64_t revision =
      metadata_.users.find_row(user).value_or(proto::UserRow()).revision();
  if (revision != change.expected_revision()) {
    throw_rejection(proto::VERDICT_KEY_TAKEN, "the row of user {} has revision {}; expected {}",
                    to_number(user), revision, change.expected_revision());
  }
  row.set_id(to_number(user));
  row.set_revision(revision + 1);
  HashSet<ObjectId> ids;
  for (proto::UserRow::Character& character : *row.mutable_characters()) {
    const ObjectId id = resolve_id(character.id());
    const ObjectId other_user = metadata_.users.find_user(id);
    const bool has_key = keys_.has_key(id) || (id == new_character && id != ObjectId{});
    if (!has_key || !ids.insert(id).second || (other_user != ObjectId{} && other_user != user)) {
      throw_rejection(proto::VERDICT_KEY_TAKEN, "character {} has no key, or is in a row already",
                      to_number(id));
    }
    character.set_id(to_number(id));
  }
  return row;
}

}  // namespace nimbara
