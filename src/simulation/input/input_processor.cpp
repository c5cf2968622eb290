// Controllers, logins and moves. input_processor_actions.cpp has the actions.
#include "simulation/input/input_processor.h"

#include "game/actions/coupling.h"
#include "game/actions/health.h"
#include "game/actions/login.h"
#include "game/actions/presence_queue.h"
#include "game/actions/trade.h"
#include "game/space/motion.h"
#include "game/transaction/objects.h"
#include "protocol/codec/packed_moves.h"

namespace nimbara::simulation {
namespace {

// Long enough for the Login that woke a character to arrive.
constexpr Duration dormancy_delay = 2s;
// A login waits this long for a loan, so that its handlers can normally run at once.
constexpr Duration max_login_deferral = 1s;
// Well below the 250 ms of jitter that the validation of reports allows.
constexpr Duration max_game_clock_lead = 100ms;

void copy_saved_state(const Object& character, Controller& controller) {
  controller.momentum_mm_per_s = game::get_server_state(*character.data).momentum_mm_per_s();
  controller.reposition_count = game::get_controller_state(*character.data).reposition_count();
  controller.offer_expiry_world_time = game::find_offer_expiry(character);
  controller.is_restrained =
      game::find_restraint(game::get_public_state(*character.data)) != proto::RESULT_OK;
}

// The report names a former pose, so it only stops the character.
void discard_report(proto::Input::Move& move) {
  move.clear_position();
  move.clear_velocity_mm_per_s();
  move.set_heading(unchanged_heading);
}

void discard_outdated_report(Controller& controller) {
  if (!controller.unapplied_move) return;
  proto::Input::Move& move = *controller.unapplied_move->mutable_move();
  if (move.has_position() && move.has_reposition_count() &&
      move.reposition_count() != controller.reposition_count)
    discard_report(move);
}

}  // namespace

void InputProcessor::adopt_character(const Object& character) {
  Controller& controller = controllers_[character.id];
  controller.last_input_time = context_.environment.get_time();
  if (character.layers != 0) controller.excused_move_count = context_.definition.tick_hz();
  copy_saved_state(character, controller);
}

void InputProcessor::refresh_character(const Object& character, bool is_repositioned) {
  const auto entry = controllers_.find(character.id);
  if (entry == controllers_.end()) return;
  Controller& controller = entry->second;
  // A staff command can end a login.
  if (character.data->input().login_nonce() == 0) discard_inputs(character.id, controller);
  copy_saved_state(character, controller);
  discard_outdated_report(controller);
  if (!is_repositioned) return;
  controller.mark_repositioned();
  if (controller.unapplied_move && controller.unapplied_move->move().has_position())
    discard_report(*controller.unapplied_move->mutable_move());
}

void InputProcessor::release_character(ObjectId id) {
  const auto entry = controllers_.find(id);
  if (entry == controllers_.end()) return;
  Controller& controller = entry->second;
  if (controller.unapplied_move)
    context_.outbox.return_input(std::move(*controller.unapplied_move));
  if (controller.deferred_login)
    context_.outbox.return_input(std::move(*controller.deferred_login));
  for (auto& [sequence, input] : controller.actions) context_.outbox.return_input(std::move(input));
  erase_actions(id, controller);
  controllers_.erase(entry);
}

bool InputProcessor::is_login_applicable(const proto::Input& input) const {
  const ObjectId id{input.character()};
  if (!input.has_login() || !controllers_.contains(id)) return false;
  const Object& character = writer_.get_store().get(id);
  return input.login_epoch() == character.data->input().login_epoch() &&
         !writer_.is_locked(character);
}

bool InputProcessor::handle_input(proto::Input& input) {
  const auto entry = controllers_.find(ObjectId{input.character()});
  if (entry == controllers_.end()) return false;
  auto& [id, controller] = *entry;
  const Object& character = writer_.get_store().get(id);
  if (input.has_refresh()) return true;
  const std::uint64_t cancelled_nonce = input.logout().cancelled_nonce();
  if (controller.deferred_login && controller.deferred_login->has_login() &&
      controller.deferred_login->login().nonce() == cancelled_nonce) {
    controller.deferred_login.reset();
  }
  if (input.has_revocation() || input.has_user_copy() || cancelled_nonce != 0) {
    if (!writer_.is_locked(character)) {
      change_login(id, controller, input);
    } else {
      (input.has_user_copy() ? controller.deferred_user_copy : controller.deferred_revocation) =
          std::move(input);
    }
    return true;
  }
  const proto::InputState& state = character.data->input();
  const std::uint64_t nonce = input.has_login() ? input.login().nonce() : state.login_nonce();
  if (input.login_epoch() != state.login_epoch() || nonce == 0) return true;

  // A login that does not apply must not prolong a lost session.
  if (!input.has_login() || game::is_logged_out(character))
    controller.mark_input(context_.environment.get_time());
  if (input.keep_alive().is_resumption())
    controller.excused_move_count = context_.definition.tick_hz();
  if (input.has_move()) {
    accept_move(character, controller, input);
  } else if (input.has_action()) {
    accept_action(character, controller, input);
  } else if (!input.has_keep_alive() && writer_.is_locked(character)) {
    defer_login(character, controller, input);
  } else if (input.has_login() || input.has_logout()) {
    change_login(id, controller, input);
  }
  return true;
}

std::vector<ObjectId> InputProcessor::expire_characters(
    const std::function<bool(const Object& steering_root)>& is_suspended) {
  const Instant now = context_.environment.get_time();
  const Duration world_time = context_.get_world_time();
  const ObjectStore& store = writer_.get_store();
  const auto is_silent = [&](const Object& character, const Controller& controller) {
    if (now - controller.last_input_time > game::input_timeout &&
        is_suspended(store.get(game::find_steering(store, character).root)))
      return true;
    return !controller.has_new_input &&
           1s * game::decode_motion(character).silent_second_count > game::input_timeout;
  };
  std::vector<ObjectId> idle_ids;
  for (auto& [id, controller] : controllers_) {
    if (controller.reposition_step_count > 0) --controller.reposition_step_count;
    const Object& character = writer_.get_store().get(id);
    if (world_time >= controller.offer_expiry_world_time && !writer_.is_locked(character)) {
      writer_.run_transaction(id, "offer_expiry", game::remove_expired_offers);
    }
    if (game::is_logged_out(character)) {
      if (character.data->links().empty() && now - controller.last_input_time >= dormancy_delay) {
        idle_ids.push_back(id);
      }
    } else if (is_silent(character, controller)) {
      controller.is_expiry_deferred = writer_.is_locked(character);
      if (!controller.is_expiry_deferred) change_login(id, controller, {});
    }
  }
  return idle_ids;
}

// As in CharacterMotion::silent_second_count, a stall counts as at most one second.
void InputProcessor::discount_stall(Duration duration, std::uint32_t clock_rate_permille) {
  step_interval_ = duration;
  const Duration game_duration = duration * clock_rate_permille / 1'000;
  game_clock_lead_ =
      std::max(Duration{}, game_clock_lead_ + game_duration - context_.step_duration);
  const bool is_unexpected = game_clock_lead_ > max_game_clock_lead;
  if (is_unexpected) {
    game_clock_lead_ = {};
    excuse_moves();
  }
  if (duration <= 1s) return;
  const Instant now = context_.environment.get_time();
  for (auto& [id, controller] : controllers_)
    controller.last_input_time = std::min(now, controller.last_input_time + duration - 1s);
}

void InputProcessor::excuse_moves() {
  for (auto& [id, controller] : controllers_)
    controller.excused_move_count = context_.definition.tick_hz();
}

// After a change, the unapplied inputs belong to a fenced login.
void InputProcessor::change_login(ObjectId id, Controller& controller, const proto::Input& input) {
  const std::uint64_t login_epoch = writer_.get_store().get(id).data->input().login_epoch();
  scripts_.get_presence().record_changes(id);
  // The gateway repeats the login.
  if (input.has_login() && !game::has_login_capacity(writer_.get_store().get(id))) return;
  logins_.apply_input(id, input);
  if (writer_.get_store().get(id).data->input().login_epoch() == login_epoch) return;
  scripts_.get_presence().record_changes(id);
  discard_inputs(id, controller);
  controller.mark_input(context_.environment.get_time());
}

// Gateways repeat a login.
void InputProcessor::defer_login(const Object& character, Controller& controller,
                                 proto::Input& input) {
  const Instant now = context_.environment.get_time();
  if (!controller.deferred_login || !controller.deferred_login->has_login())
    controller.login_deferral_time = now;
  const bool replaces_session =
      input.has_login() && !input.login().is_service() && character.layers != 0;
  if (replaces_session && character.is_lent() && character.session != SessionId{} &&
      now >= controller.login_deferral_time + max_login_deferral) {
    controller.deferred_login.reset();
    return change_login(character.id, controller, input);
  }
  controller.deferred_login = std::move(input);
}

void InputProcessor::discard_inputs(ObjectId id, Controller& controller) {
  controller.unapplied_move.reset();
  scripts_.get_actions().finish_action(id);
  erase_actions(id, controller);
}

void InputProcessor::erase_actions(ObjectId id, Controller& controller) {
  context_.overload.add_pending_actions(-std::ssize(controller.actions));
  controller.actions.clear();
  context_.fair_queue.remove_player(id);
  waits_.erase(id);
  wait_tracker_.erase_waits(id);
  prefetcher_.release_actor(id);
}

void InputProcessor::accept_move(const Object& character, Controller& controller,
                                 proto::Input& input) {
  const std::uint64_t latest_sequence = controller.unapplied_move
                                            ? controller.unapplied_move->move().sequence()
                                            : character.last_move_sequence;
  if (input.move().sequence() < latest_sequence) return;
  controller.unapplied_move = std::move(input);
  discard_outdated_report(controller);
}

}  // namespace nimbara::simulation
