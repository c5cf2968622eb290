#include "tools/checker/replay/level_checker.h"

#include <algorithm>
#include <ranges>

namespace nimbara::bench {
namespace {

using enum Promise;

// From docs/guides/levels.md.
constexpr double gravity_mps2 = 9.81;
constexpr double jump_speed_mps = 4.5;
constexpr double max_fall_speed_mps = 50;
constexpr double max_report_jitter_s = 0.25;
constexpr double step_height_m = 0.5;
// The ground may be a step above the feet, and a report a step above a jump from that ground.
constexpr double height_margin_m = 2 * step_height_m + 0.1;
constexpr double max_stair_gradient = 5;
// A reported body may stay at its apex for this long, and the server takes it over within 2 s.
constexpr double max_apex_duration_s = 1;
constexpr std::size_t max_rest_duration_s = 3;
constexpr double launch_speed_decay = 0.9;  // Per step. A late report shortens a single step.
// A surface may carry a body if it is within this box around the feet.
constexpr Vector3 min_contact_offset{-quanta_per_meter * 3 / 5, -quanta_per_meter * 3 / 5,
                                     -quanta_per_meter * 3 / 4};
constexpr Vector3 max_contact_offset{quanta_per_meter * 3 / 5, quanta_per_meter * 3 / 5,
                                     quanta_per_meter};

// It falls half as fast as a body.
double get_min_drop_m(double duration_s) {
  duration_s = std::max(duration_s, 0.0);
  return std::min(gravity_mps2 * duration_s / 2, max_fall_speed_mps) * duration_s / 2;
}

}  // namespace

void LevelChecker::check_step(ObjectNumber number) {
  const ReplayedObject& object = state_.objects[number];
  const FixedLevel* level = state_.movement_limits.find_fixed_level(object.instance);
  if (level == nullptr) return;
  if (!object.is_on_level) return check_npc(number, *level);
  if (!state_.movement_limits.can_fly(*object.details)) check_body(number, *level);
}

// Only the steps that move the body count as time, so that no outage does.
void LevelChecker::check_body(ObjectNumber number, const FixedLevel& level) {
  const ReplayedObject& object = state_.objects[number];
  const Vector3 start = object.position - object.velocity;
  Flight& flight = flights_[number];
  if (std::exchange(flight.position, object.position) != start)
    flight = {object.position, to_meters(start.z)};
  const double step_duration_s = 1.0 / state_.timeline.definition.tick_hz();
  const double rise_m = to_meters(object.velocity.z);
  const double length_m = to_meters(get_distance({}, {object.velocity.x, object.velocity.y, 0}));
  const double launch_speed_mps = std::max(jump_speed_mps, flight.launch_speed_mps);
  const double max_height_m =
      height_margin_m + launch_speed_mps * launch_speed_mps / (2 * gravity_mps2);
  if (rise_m > max_height_m + max_stair_gradient * length_m ||
      -rise_m > max_fall_speed_mps * (step_duration_s + max_report_jitter_s) + 0.01) {
    state_.report({exact_replay}, "object {} moves {:.2f} m vertically in one step",
                  state_.get_id(number), rise_m);
  }
  const double height_m = to_meters(object.position.z);
  if (is_near_surface(object, level)) {
    const bool is_vehicle = object.details->has_kind(proto::KIND_PLAYER_VEHICLE);
    flight = {object.position, height_m,
              is_vehicle
                  ? std::max(rise_m / step_duration_s, launch_speed_decay * flight.launch_speed_mps)
                  : 0};
    return;
  }
  const double duration_s = ++flight.step_count * step_duration_s;
  const double limit_m =
      flight.start_height_m + max_height_m -
      get_min_drop_m(duration_s - launch_speed_mps / gravity_mps2 - max_apex_duration_s);
  if (height_m <= limit_m) return;
  state_.report({exact_replay}, "object {} flies at {:.2f} m after {:.2f} s; its limit is {:.2f} m",
                state_.get_id(number), height_m, duration_s, limit_m);
  flight = {object.position, height_m};
}

void LevelChecker::check_npc(ObjectNumber number, const FixedLevel& level) const {
  const ReplayedObject& npc = state_.objects[number];
  if (!npc.details->is_npc() || npc.has_links || (npc.velocity.x == 0 && npc.velocity.y == 0) ||
      is_near_surface(npc, level))
    return;
  const proto::Route route = npc.details->parse_server_state().route();
  if (route.is_wandering_city() || route.wander_radius() > 0) {
    state_.report({exact_replay}, "wandering NPC {} has left the ground, at a height of {:.2f} m",
                  state_.get_id(number), to_meters(npc.position.z));
  }
}

void LevelChecker::check_resting_bodies() const {
  for (ObjectNumber number = 0; number < state_.objects.size(); ++number) {
    const ReplayedObject& object = state_.objects[number];
    const FixedLevel* level = state_.movement_limits.find_fixed_level(object.instance);
    if (level == nullptr || !object.is_on_level || object.has_links ||
        !state_.is_audited(object.shard) || state_.movement_limits.can_fly(*object.details))
      continue;
    const auto steps = state_.timeline.partition_steps.find(object.partition);
    if (steps == state_.timeline.partition_steps.end()) continue;
    BatchNumber first_batch = no_batch;
    for (const VersionRun& run : std::views::reverse(state_.timeline.objects[number].runs)) {
      if (run.position != object.position || run.velocity != Vector3{} ||
          !run.details->is_visible() || run.details->public_state.is_frozen())
        break;
      first_batch = run.first_batch;
    }
    const auto step_count = static_cast<std::size_t>(
        steps->second.end() - std::ranges::upper_bound(steps->second, first_batch));
    if (step_count > max_rest_duration_s * state_.timeline.definition.tick_hz() &&
        !is_near_surface(object, *level)) {
      state_.report({exact_replay}, "object {} has hovered at {:.2f} m for {} steps",
                    state_.get_id(number), to_meters(object.position.z), step_count);
    }
  }
}

bool LevelChecker::is_near_surface(const ReplayedObject& object, const FixedLevel& level) const {
  const level::Bounds box{object.position + min_contact_offset,
                          object.position + max_contact_offset};
  if (level.touches_box(box)) return true;
  const auto touches_building = [&](const proto::Building& building) {
    const Rectangle area = read_rectangle(building.footprint());
    return InstanceId{building.instance()} ==
               resolve_instance(state_.shard->definition, object.instance) &&
           box.overlaps({{area.min_x, area.min_y, 0}, {area.max_x, area.max_y, building.height()}});
  };
  const auto touches_door = [&](ObjectId id) {
    const ReplayedObject& door = state_.objects[state_.timeline.find_object(id)];
    const auto [min_offset, max_offset] = get_door_offsets(*door.details);
    return box.overlaps({door.position + min_offset, door.position + max_offset});
  };
  return std::ranges::any_of(state_.shard->definition.buildings(), touches_building) ||
         std::ranges::any_of(state_.doors.find_doors(box.min, box.max), touches_door);
}

}  // namespace nimbara::bench
