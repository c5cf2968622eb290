#include "game/actions/users.h"

#include "game/actions/login.h"
#include "game/transaction/objects.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::game {
namespace {

void send_access_copy(Transaction& transaction, const proto::ControllerState& state,
                      ObjectId target) {
  proto::MessagePayload payload;
  proto::MessagePayload::AccessCopy& copy = *payload.mutable_access_copy();
  *copy.mutable_access() = state.access();
  copy.mutable_access()->clear_kicked_login_epoch();
  copy.mutable_access()->clear_kick_reason();
  copy.set_revision(state.user().access_revision());
  transaction.send_message(transaction.get_actor_id(), target, 0, {}, payload);
}

}  // namespace

bool is_ticket_usable(const Object& character, const proto::PlayerLimits& limits,
                      std::optional<std::uint64_t> ticket) {
  if (ticket) return *ticket > character.data->input().ticket();
  const proto::UserState user = get_controller_state(*character.data).user();
  return !needs_slots_for_all(limits) && user.first_character() == 0 &&
         user.other_characters().empty();
}

void subscribe_to_access(Transaction& transaction) {
  const ObjectId id = transaction.get_actor_id();
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  state.mutable_user()->set_has_subscribed(true);
  transaction.set_state(id, state);
  proto::MessagePayload payload;
  payload.mutable_access_subscription();
  transaction.send_message(id, ObjectId{state.user().first_character()}, 0, {}, payload);
}

// An only character may be online without a slot, so shard 0 has not ended its login for that of
// the subscriber. From now on it needs a ticket.
void accept_access_subscription(Transaction& transaction, ObjectId subscriber) {
  const Object character = transaction.get_actor();
  proto::ControllerState state = get_controller_state(*character.data);
  proto::UserState& user = *state.mutable_user();
  const bool may_lack_slot = user.other_characters().empty() &&
                             !needs_slots_for_all(transaction.get_definition().player_limits());
  user.add_other_characters(to_number(subscriber));
  user.set_access_revision(user.access_revision() + 1);
  transaction.set_state(character.id, state);
  send_access_copy(transaction, state, subscriber);
  if (may_lack_slot && !is_logged_out(character)) replace_login(transaction, /*ticket=*/0);
}

void publish_access(Transaction& transaction) {
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  if (state.user().other_characters().empty()) return;
  state.mutable_user()->set_access_revision(state.user().access_revision() + 1);
  transaction.set_state(transaction.get_actor_id(), state);
  for (const std::uint64_t other : state.user().other_characters())
    send_access_copy(transaction, state, ObjectId{other});
}

// Copies that pass through different shards may overtake each other. The gateway has checked no
// Access before the first one, so that fences its login like a ban.
void apply_access_copy(Transaction& transaction, const proto::MessagePayload::AccessCopy& copy) {
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  if (copy.revision() <= state.user().access_revision()) return;
  const proto::Access previous = std::exchange(*state.mutable_access(), copy.access());
  const bool fences_login =
      lacks_access_copy(state.user()) ||
      copy.access().ban_expiry_wall_time_us() > previous.ban_expiry_wall_time_us();
  state.mutable_access()->set_kicked_login_epoch(previous.kicked_login_epoch());
  state.mutable_access()->set_kick_reason(previous.kick_reason());
  state.mutable_user()->set_access_revision(copy.revision());
  transaction.set_state(transaction.get_actor_id(), state);
  if (fences_login) fence_login(transaction);
}

void set_deletion_time(Transaction& transaction, std::int64_t wall_time_us) {
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  state.mutable_user()->set_deletion_wall_time_us(wall_time_us);
  transaction.set_state(transaction.get_actor_id(), state);
}

}  // namespace nimbara::game
