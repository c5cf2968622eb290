#include "tools/checker/replay/attack_checker.h"

#include "tools/checker/replay/shot_geometry.h"

namespace nimbara::bench {
namespace {

constexpr std::uint32_t default_max_health = 100;
// An aimed shot goes from a muzzle to the edge of a rewound target, not between two positions.
constexpr double max_body_extent_m = 8;

double get_max_distance_m(const ReplayState& state,
                          const proto::MessagePayload::HealthChange& attack) {
  const double range_m = (attack.range_mm() + 1.0) / 1'000;
  if (!attack.has_aim()) return range_m;
  const double attacker_speed_mps =
      to_meters(get_distance({}, read_vector(attack.origin().velocity()))) *
      state.timeline.definition.tick_hz();
  return range_m + max_body_extent_m + max_muzzle_lead_s * attacker_speed_mps +
         get_max_rewind_s(state) * max_body_speed_mps;
}

}  // namespace

void check_attack(const ReplayState& state, const proto::Transaction& transaction,
                  const Effects& effects) {
  if (effects.damage_changes.empty() || !transaction.handler().empty()) return;
  const auto message = state.shard->messages.find(transaction.operations(0).consume_message().id());
  proto::MessagePayload payload;
  if (message == state.shard->messages.end() ||
      !payload.ParseFromString(message->second.payload()) ||
      !payload.health_change().has_origin()) {
    return;
  }
  const proto::MessagePayload::HealthChange& attack = payload.health_change();
  const ObjectId target_id{message->second.target()};
  const ObjectSnapshot target = state.make_snapshot_lookup()(target_id);
  const proto::PublicState& before = target.details->public_state;
  const std::int64_t health =
      std::int64_t{before.max_health() == 0 ? default_max_health : before.max_health()} -
      before.damage();
  const std::map<ObjectId, std::int64_t> expected_changes{
      {target_id, std::min(-attack.amount(), health)}};
  if (message->second.is_returned() || effects.damage_changes != expected_changes) {
    state.report({Promise::exact_replay}, "attack {} deals other damage than its {} to object {}",
                 message->first, -attack.amount(), target_id);
  }
  const double distance_m =
      to_meters(get_distance(read_vector(attack.origin().position()), target.position));
  if (!target.details->is_visible() ||
      target.details->instance != InstanceId{attack.origin().instance()} ||
      distance_m > get_max_distance_m(state, attack)) {
    state.report({Promise::exact_replay}, "attack {} hits object {}, which is out of its range",
                 message->first, target_id);
  } else if (const char* cause =
                 find_miss_cause(state, attack, state.timeline.find_object(target_id))) {
    state.report({Promise::exact_replay}, "attack {} hits object {}, but {}", message->first,
                 target_id, cause);
  }
}

}  // namespace nimbara::bench
