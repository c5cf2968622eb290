#include "game/actions/users.h"

#include "game/actions/login.h"
#include "game/transaction/events.h"
#include "game/transaction/objects.h"
#include "protocol/codec/player_limits.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::game {
namespace {

bool is_deleted_character(const Object& object) {
  return get_kind(object) == proto::KIND_PLAYER_CHARACTER &&
         is_deleted(get_controller_state(*object.data).user());
}

// Returns the object that gets cash or an item, or 0.
ObjectId find_recipient(const proto::Operation& operation) {
  if (operation.has_transfer()) return ObjectId{operation.transfer().destination()};
  if (operation.has_move_item()) return ObjectId{operation.move_item().destination()};
  if (operation.has_create()) return ObjectId{operation.create().object().holder()};
  const proto::Operation::Mint& mint = operation.mint();
  return ObjectId{mint.balance() > 0 || mint.quantity() > 0 ? mint.object() : 0};
}

}  // namespace

bool is_ticket_usable(const Object& character, const proto::PlayerLimits& limits,
                      std::optional<std::uint64_t> ticket) {
  if (ticket) return *ticket > character.data->input().ticket();
  return !needs_slots_for_all(limits) &&
         !requires_ticket(get_controller_state(*character.data).user());
}

bool is_newer_copy(const Object& character, const proto::UserCopy& copy) {
  return !character.data->unique_key().empty() &&
         copy.version() > get_controller_state(*character.data).user().row_version();
}

// A ban ends the login even if the same copy has the unban that followed it.
void apply_user_copy(Transaction& transaction, const proto::UserCopy& copy) {
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  const bool has_new_ban = copy.ban_version() > state.user().row_version();
  write_user_copy(copy, state);
  transaction.set_state(transaction.get_actor_id(), state);
  if (has_new_ban) fence_login(transaction);
}

void apply_access_copy(Transaction& transaction, const proto::MessagePayload::AccessCopy& copy) {
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  if (state.user().row_version() != 0 || copy.revision() <= state.user().access_revision()) return;
  const bool has_new_ban =
      copy.access().ban_expiry_wall_time_us() > state.access().ban_expiry_wall_time_us();
  proto::UserCopy user_copy;
  *user_copy.mutable_access() = copy.access();
  user_copy.set_deletion_wall_time_us(state.user().deletion_wall_time_us());
  write_user_copy(user_copy, state);
  state.mutable_user()->set_access_revision(copy.revision());
  transaction.set_state(transaction.get_actor_id(), state);
  if (has_new_ban) fence_login(transaction);
}

bool must_return_goods(const Object& target, const proto::Message& message) {
  return has_goods(message) && !message.is_returned() && is_deleted_character(target);
}

void require_undeleted_recipient(const Transaction& transaction, ObjectId target) {
  const ObjectStore& store = transaction.get_store();
  const Object* character = store.find(target);
  if (character == nullptr || !is_deleted_character(*character) ||
      !get_controller_state(*transaction.get_actor().data).access().is_service()) {
    return;
  }
  for (const proto::Operation& operation : transaction.get_record().operations()) {
    const Object* recipient = store.find(find_recipient(operation));
    require(recipient == nullptr || store.get_root(*recipient).id != target,
            proto::RESULT_UNKNOWN_TARGET);
  }
}

void delete_character(Transaction& transaction, std::int64_t wall_time_us) {
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  state.mutable_user()->set_deletion_wall_time_us(wall_time_us);
  state.mutable_user()->clear_deletion_nonce();
  transaction.set_state(transaction.get_actor_id(), state);
  transaction.emit_event(make_event("character_deletion", {}));
  transaction.change_login(0);  // A login that is in flight must not follow an `undelete`.
}

std::string find_deletion_obstacle(const Object& character) {
  if (!is_logged_out(character)) return "the character is online; log it out first";
  return get_public_state(*character.data).is_frozen() ? "staff have frozen the character" : "";
}

}  // namespace nimbara::game
