#include "game/actions/combat.h"

#include <algorithm>

#include "game/actions/coupling.h"
#include "game/items/stacks.h"
#include "game/space/shot.h"
#include "game/transaction/events.h"
#include "game/transaction/objects.h"
#include "game/transaction/rate_limit.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

Duration get_attack_interval(const proto::PublicState& weapon) {
  return weapon.attack_interval_ms() == 0 ? attack_interval
                                          : Duration{1ms * weapon.attack_interval_ms()};
}

// All weapons share the saved time, so a change of weapons shortens no interval.
void consume_attack_rate(Transaction& transaction, Duration interval) {
  // It absorbs the jitter of a client that keeps the rate.
  const Duration max_advance = std::clamp(interval, attack_interval / 2, attack_interval);
  proto::ServerState state = get_server_state(*transaction.get_actor().data);
  // Releases up to 0.5.0 saved no delay.
  const Duration max_delay = state.attack_delay_us() != 0 ? Duration{1us * state.attack_delay_us()}
                                                          : max_attack_interval + attack_interval;
  const Duration delay = get_remaining_delay(transaction, state.attack_world_time_us(), max_delay);
  require(delay <= (attack_burst_count - 1) * max_advance, proto::RESULT_RATE_LIMITED);
  state.set_attack_delay_us(to_microseconds(delay + interval));
  state.set_attack_world_time_us(transaction.get_world_time_us() + state.attack_delay_us());
  transaction.set_state(transaction.get_actor_id(), state);
}

}  // namespace

void send_attack(Transaction& transaction, ObjectId target, const proto::Action::Item& attack) {
  const Object actor = transaction.get_actor();
  const ObjectId weapon{attack.item()};
  require(!attack.has_aim() || from_proto(attack.aim().direction()) != Vector3{},
          proto::RESULT_MALFORMED);
  require_units(transaction, weapon, 1, actor.id);
  const proto::PublicState weapon_state = get_public_state(*transaction.get_object(weapon).data);
  require(weapon_state.weapon_damage() > 0, proto::RESULT_WRONG_KIND);
  consume_attack_rate(transaction, get_attack_interval(weapon_state));
  if (target == ObjectId{}) return;

  proto::MessagePayload payload;
  proto::MessagePayload::HealthChange& change = *payload.mutable_health_change();
  change.set_amount(-std::int64_t{weapon_state.weapon_damage()});
  Pose origin = actor.pose;
  origin.velocity = get_limited_velocity(transaction, actor);  // The muzzle may lead by it.
  *change.mutable_origin() = to_proto(origin);
  if (const std::optional<Pose> pose = find_second_sight_origin(transaction, target))
    *change.mutable_steering_position() = to_proto(pose->position);
  const double default_range_mm =
      std::clamp(1000 * transaction.get_definition().interaction_radius_m(), 0.0, 1e9);
  change.set_range_mm(weapon_state.weapon_range_mm() != 0
                          ? weapon_state.weapon_range_mm()
                          : static_cast<std::uint32_t>(default_range_mm));
  if (attack.has_aim()) *change.mutable_aim() = attack.aim();
  change.set_weapon(attack.item());
  change.set_weapon_type_name(weapon_state.type_name());
  change.DiscardUnknownFields();
  transaction.send_message(actor.id, target, 0, {}, payload);
}

proto::Value require_hit(const Transaction& transaction,
                         const proto::MessagePayload::HealthChange& attack,
                         std::span<const Vector3> path) {
  if (!attack.has_origin()) return {};
  const Object target = transaction.get_actor();
  const Shot shot =
      trace_shot(attack, target, path, transaction.get_definition(), transaction.get_obstacles());
  require(shot.code == proto::RESULT_OK, shot.code);
  return make_table_value({{"is_aimed", make_boolean_value(attack.has_aim())},
                           {"position", make_position_value({target.pose.instance, shot.impact})},
                           {"weapon", make_object_value(ObjectId{attack.weapon()})},
                           {"weapon_type", make_text_value(attack.weapon_type_name())}});
}

}  // namespace nimbara::game
