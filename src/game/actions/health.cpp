#include "game/actions/health.h"

#include <algorithm>

#include "game/actions/coupling.h"
#include "game/actions/privileged_actions.h"
#include "game/items/stacks.h"
#include "game/space/motion.h"
#include "game/space/reach.h"
#include "game/transaction/events.h"
#include "game/transaction/objects.h"
#include "game/transaction/rate_limit.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

void start_respawn_delay(Transaction& transaction, const Object& character) {
  proto::ServerState state = get_server_state(*character.data);
  state.set_respawn_world_time_us(transaction.get_world_time_us() + to_microseconds(respawn_delay));
  transaction.set_state(character.id, state);
}

}  // namespace

bool is_in_weapon_range(const Object& target, const proto::MessagePayload::HealthChange& change) {
  const Pose origin = from_proto(change.origin());
  return target.layers != 0 && target.pose.instance == origin.instance &&
         1000 * to_meters(get_distance(origin.position, target.pose.position)) <= change.range_mm();
}

std::uint32_t get_max_health(const proto::PublicState& state) {
  return state.max_health() == 0 ? default_max_health : state.max_health();
}

std::uint32_t get_health(const proto::PublicState& state) {
  return get_max_health(state) - std::min(state.damage(), get_max_health(state));
}

proto::ResultCode find_restraint(const proto::PublicState& state) {
  if (state.is_frozen()) return proto::RESULT_FROZEN;
  return get_health(state) == 0 ? proto::RESULT_INCAPACITATED : proto::RESULT_OK;
}

void change_health(Transaction& transaction, ObjectId character, std::int64_t amount,
                   ObjectId cause) {
  const Object object = transaction.get_object(character);
  require(get_kind(object) == proto::KIND_PLAYER_CHARACTER, proto::RESULT_WRONG_KIND);
  proto::PublicState state = get_public_state(*object.data);
  const std::int64_t max_health = get_max_health(state);
  const std::int64_t old_health = get_health(state);
  const std::int64_t health = old_health + std::clamp(amount, -old_health, max_health - old_health);
  if (health == old_health) return;
  state.set_damage(static_cast<std::uint32_t>(max_health - health));
  transaction.set_state(character, state);
  if (health == 0) start_respawn_delay(transaction, object);
  if (health > old_health) return;
  transaction.emit_event(make_event("damage", {{"amount", make_integer_value(old_health - health)},
                                               {"attacker", make_object_value(cause)},
                                               {"health", make_integer_value(health)},
                                               {"target", make_object_value(character)}}));
}

void restore_health(Transaction& transaction, ObjectId character) {
  change_health(transaction, character, std::numeric_limits<std::int64_t>::max(), character);
}

void receive_health_change(Transaction& transaction, ObjectId sender,
                           const proto::MessagePayload::HealthChange& change) {
  const Object target = transaction.get_actor();
  require(!change.has_origin() || is_in_weapon_range(target, change), proto::RESULT_OUT_OF_RANGE);
  if (change.has_origin()) require_line_of_sight(transaction, from_proto(change.origin()), target);
  change_health(transaction, target.id, change.amount(), sender);
}

void attack_character(Transaction& transaction, ObjectId target, ObjectId weapon) {
  const Object actor = transaction.get_actor();
  require_units(transaction, weapon, 1, actor.id);
  const proto::PublicState weapon_state = get_public_state(*transaction.get_object(weapon).data);
  require(weapon_state.weapon_damage() > 0, proto::RESULT_WRONG_KIND);
  proto::ServerState state = get_server_state(*actor.data);
  state.set_attack_world_time_us(
      consume_rate(transaction, state.attack_world_time_us(), attack_interval, attack_burst_count));
  transaction.set_state(actor.id, state);

  proto::MessagePayload payload;
  proto::MessagePayload::HealthChange& change = *payload.mutable_health_change();
  change.set_amount(-std::int64_t{weapon_state.weapon_damage()});
  *change.mutable_origin() = to_proto(actor.pose);
  const double default_range_mm =
      std::clamp(1000 * transaction.get_definition().interaction_radius_m(), 0.0, 1e9);
  change.set_range_mm(weapon_state.weapon_range_mm() != 0
                          ? weapon_state.weapon_range_mm()
                          : static_cast<std::uint32_t>(default_range_mm));
  transaction.send_message(actor.id, target, 0, {}, payload);
}

void treat_character(Transaction& transaction, const Object& target, ObjectId item) {
  const ObjectId actor = transaction.get_actor_id();
  require_empty_units(transaction, item, 1, actor);
  const std::uint32_t healing = get_public_state(*transaction.get_object(item).data).healing();
  require(healing > 0, proto::RESULT_WRONG_KIND);
  burn_units(transaction, item, 1, actor);
  change_health(transaction, target.id, healing, actor);
}

void respawn_character(Transaction& transaction) {
  const Object actor = transaction.get_actor();
  const proto::PublicState state = get_public_state(*actor.data);
  require(!state.is_frozen(), proto::RESULT_FROZEN);
  require(get_health(state) == 0, proto::RESULT_NOT_PERMITTED);
  const std::int64_t respawn_time_us = get_server_state(*actor.data).respawn_world_time_us();
  require(get_remaining_delay(transaction, respawn_time_us, respawn_delay) == Duration{},
          proto::RESULT_RATE_LIMITED);
  remove_couplings(transaction, actor.id);
  Pose pose = actor.pose;  // It keeps neither its vehicle's momentum nor its last move.
  pose.velocity = {};
  transaction.set_pose(
      actor.id, pose,
      encode_motion({.silent_second_count = decode_motion(actor).silent_second_count}, pose));
  restore_health(transaction, actor.id);
  const auto& spawn_points = transaction.get_definition().spawn_points();
  if (spawn_points.empty()) return;
  const auto index = get_object_counter(actor.id) % static_cast<std::uint32_t>(spawn_points.size());
  teleport(transaction, transaction.get_actor(), from_proto(spawn_points[static_cast<int>(index)]));
}

}  // namespace nimbara::game
