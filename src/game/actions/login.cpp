#include "game/actions/login.h"

#include "game/actions/coupling.h"
#include "game/space/motion.h"
#include "game/transaction/objects.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::game {
namespace {

// Any other account's name may be private, so only a script publishes it.
void set_guest_name(Transaction& transaction, const Object& character) {
  const std::string prefix = make_account_key(std::string{guest_account_prefix});
  proto::PublicState state = get_public_state(*character.data);
  if (!state.name().empty() || !character.data->unique_key().starts_with(prefix)) return;
  state.set_name(character.data->unique_key().substr(prefix.size()));
  transaction.set_state(character.id, state);
}

void try_set_state(Transaction& transaction, const proto::ControllerState& state) {
  try {
    transaction.set_state(transaction.get_actor_id(), state);
  } catch (const Refusal&) {  // NOLINT(bugprone-empty-catch): a full section must not stop a login.
  }
}

// An arrival in the queue is a world time.
void consume_queue_position(Transaction& transaction, const Object& character) {
  proto::ControllerState state = get_controller_state(*character.data);
  state.mutable_user()->set_queue_arrival(transaction.get_world_time_us());
  try_set_state(transaction, state);
}

void end_login(Transaction& transaction, std::uint64_t ticket) {
  const ObjectId id = transaction.get_actor_id();
  remove_couplings(transaction, id);
  Pose pose = transaction.get_actor().pose;
  pose.velocity = {};
  transaction.set_pose(id, pose,
                       encode_body_motion(get_packed_body(transaction.get_actor().motion_state)));
  transaction.set_layers(id, proto::LAYER_NONE);
  transaction.change_login(0, ticket);
}

}  // namespace

void log_in(Transaction& transaction, std::uint64_t nonce, bool is_service, std::uint64_t ticket) {
  const Object character = transaction.get_actor();
  transaction.change_login(nonce, ticket);
  if (character.is_lent()) return;  // It is online already.
  // Even an unchanged pose: the log needs it for area events if `on_login` teleports.
  const Pose pose = find_console_pose(transaction.get_definition(), character.data->unique_key())
                        .value_or(character.pose);
  transaction.set_pose(character.id, pose,
                       encode_motion({.body = get_packed_body(character.motion_state)}, pose));
  set_guest_name(transaction, character);
  if (!is_service) {
    if (ticket != 0 && transaction.get_definition().player_limits().max_player_count() != 0)
      consume_queue_position(transaction, character);
    return transaction.set_layers(character.id, online_character_layers);
  }
  proto::ControllerState state = get_controller_state(*character.data);
  state.mutable_access()->set_is_service(true);
  state.clear_spectated();
  transaction.set_state(character.id, state);
}

void log_out(Transaction& transaction) { end_login(transaction, /*ticket=*/0); }

void replace_login(Transaction& transaction, std::uint64_t ticket) {
  const Object character = transaction.get_actor();
  proto::ControllerState state = get_controller_state(*character.data);
  state.mutable_user()->set_replaced_login_epoch(character.data->input().login_epoch());
  transaction.set_state(character.id, state);
  end_login(transaction, ticket);
}

void fence_login(Transaction& transaction) {
  transaction.get_actor().data->input().login_nonce() != 0 ? log_out(transaction)
                                                           : transaction.change_login(0);
}

bool is_login_undecided(const Object& character, std::uint64_t login_epoch, std::uint64_t nonce) {
  return character.data->input().login_epoch() == login_epoch &&
         get_controller_state(*character.data).user().refused_nonce() != nonce;
}

void approve_login(Transaction& transaction, std::uint64_t nonce) {
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  state.mutable_user()->set_approved_nonce(nonce);
  transaction.set_state(transaction.get_actor_id(), state);
}

void refuse_login(Transaction& transaction, std::uint64_t nonce, std::uint64_t ticket,
                  const std::string& reason) {
  const Object character = transaction.get_actor();
  proto::ControllerState state = get_controller_state(*character.data);
  state.mutable_user()->set_refused_nonce(nonce);
  state.mutable_user()->set_refusal_reason(reason);
  if (state.user().deletion_nonce() == nonce) state.mutable_user()->clear_deletion_nonce();
  transaction.set_state(character.id, state);
  if (is_logged_out(character) && ticket != 0) transaction.change_login(0, ticket);
}

}  // namespace nimbara::game
