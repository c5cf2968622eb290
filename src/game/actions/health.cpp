#include "game/actions/health.h"

#include <algorithm>

#include "game/actions/coupling.h"
#include "game/actions/privileged_actions.h"
#include "game/items/stacks.h"
#include "game/space/motion.h"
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

bool has_health(proto::Kind kind) { return kind == proto::KIND_PLAYER_CHARACTER || is_npc(kind); }

proto::Value describe_damage(const Object& target, std::int64_t amount, ObjectId attacker,
                             const proto::Value& hit) {
  proto::Value damage =
      make_table_value({{"amount", make_integer_value(amount)},
                        {"attacker", make_object_value(attacker)},
                        {"health", make_integer_value(get_health(get_public_state(*target.data)))},
                        {"target", make_object_value(target.id)}});
  auto& fields = *damage.mutable_table()->mutable_fields();
  fields.MergeFrom(hit.table().fields());
  std::ranges::sort(fields, {}, &proto::Field::name);
  return damage;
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
                   ObjectId cause, const proto::Value& hit) {
  const Object object = transaction.get_object(character);
  require(has_health(get_kind(object)), proto::RESULT_WRONG_KIND);
  proto::PublicState state = get_public_state(*object.data);
  const std::int64_t max_health = get_max_health(state);
  const std::int64_t old_health = get_health(state);
  const std::int64_t health = old_health + std::clamp(amount, -old_health, max_health - old_health);
  if (health == old_health) return;
  state.set_damage(static_cast<std::uint32_t>(max_health - health));
  transaction.set_state(character, state);
  if (health == 0 && !is_npc(get_kind(object))) start_respawn_delay(transaction, object);
  if (health > old_health) return;
  proto::Event event;
  event.set_name("damage");
  event.set_payload(
      describe_damage(transaction.get_object(character), old_health - health, cause, hit)
          .SerializeAsString());
  transaction.emit_event(std::move(event));
  if (health == 0) transaction.record_incapacitation(character);
}

void restore_health(Transaction& transaction, ObjectId character) {
  change_health(transaction, character, std::numeric_limits<std::int64_t>::max(), character);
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
  teleport_above_floor(transaction, transaction.get_actor(),
                       from_proto(spawn_points[static_cast<int>(index)]));
}

}  // namespace nimbara::game
