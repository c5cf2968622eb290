#include "tools/checker/replay/obstacle_checker.h"

#include <algorithm>
#include <ranges>

namespace nimbara::bench {
namespace {

// A partition runs at most 8 steps ahead of what the log has confirmed to it, and its feed of doors
// comes from the same leader. The rest is for the new snapshot after a leader change.
constexpr std::size_t max_door_age_step_count = 20;
// A partition keeps the former level while its node loads the new one.
constexpr std::size_t max_level_load_step_count = 100;
constexpr Duration max_neighbour_feed_age = 500ms;  // From docs/internals/districts.md.

// Returns false if a body might have to climb, or to jump a gap, between the two positions.
bool is_on_gentle_ground(const FixedLevel& level, Vector3 start, Vector3 end) {
  const std::int32_t margin = to_quanta(0.3);
  const double length = get_distance(start, end);
  const int sample_count = static_cast<int>(length / margin) + 1;
  for (int index = 0; index <= sample_count; ++index) {
    const Vector3 feet = level::interpolate_position(start, end, 1.0 * index / sample_count);
    if (!level.touches_box(level::Bounds{feet, feet}.add_margin(margin))) return false;
  }
  return std::abs(end.z - start.z) <= margin + length / 5;
}

}  // namespace

Obstruction ObstacleChecker::find_obstruction(ObjectId actor, ObjectId target,
                                              bool pulls_body) const {
  const SnapshotLookup find_snapshot = state_.make_snapshot_lookup();
  const InstanceId instance = find_snapshot(actor).details->instance;
  const bool has_level = state_.movement_limits.has_level(instance);
  const SightLine line(find_snapshot(actor), find_snapshot(target), has_level);
  Obstruction sight = has_level ? Obstruction::uncertain : Obstruction::none;
  if (const FixedLevel* level = state_.movement_limits.find_fixed_level(instance)) {
    sight = Obstruction::certain;
    for (const auto& [start, end] :
         level->list_sight_rays(find_snapshot(actor).position, line.get_end())) {
      if (!level->mesh->cast_ray(start, end))
        sight = std::min(sight, find_box_obstruction({instance, start, end}));
    }
    if (pulls_body && sight == Obstruction::none) {
      const Vector3 start = find_snapshot(actor).position;
      const Vector3 end = find_snapshot(target).position;
      const auto is_narrow = [&](Vector3 first, Vector3 second) {
        return level->touches_core(first, second) ||
               std::ranges::any_of(FixedLevel::list_core_corners(), [&](Vector3 offset) {
                 return find_box_obstruction({instance, first + offset, second + offset}) !=
                        Obstruction::none;
               });
      };
      // A body on the ground also jumps a low obstacle.
      const Vector3 lift{0, 0, to_quanta(0.85)};
      const auto can_jump = [&](Vector3 feet) {
        return level->touches_box(level::Bounds{feet, feet}.add_margin(to_quanta(0.01))) &&
               !is_narrow(feet, feet + lift);
      };
      if (!is_on_gentle_ground(*level, start, end) ||
          (is_narrow(start, end) &&
           (!can_jump(start) || !can_jump(end) || is_narrow(start + lift, end + lift))))
        sight = Obstruction::uncertain;
    }
  }
  return std::max(sight, find_box_obstruction(line));
}

Obstruction ObstacleChecker::find_box_obstruction(const SightLine& line) const {
  if (line.crosses_building(state_.shard->definition)) return Obstruction::certain;
  Obstruction obstruction = Obstruction::none;
  for (const ObjectId door : state_.doors.find_doors(line.get_start(), line.get_end()))
    obstruction = std::max(obstruction, verify_door(line, state_.timeline.find_object(door)));
  return obstruction;
}

bool ObstacleChecker::may_obstruct_body(InstanceId instance, Vector3 start, Vector3 end) const {
  return state_.movement_limits.has_level(instance) &&
         (state_.movement_limits.may_touch_level(instance, start, end) ||
          find_box_obstruction({instance, start, end, /*is_body_path=*/true}) != Obstruction::none);
}

bool ObstacleChecker::crosses_level(InstanceId instance, Vector3 start, Vector3 end) const {
  const BatchNumber loaded_batch =
      find_confirmed_step(state_.timeline.batches.back().partition, max_level_load_step_count);
  return state_.movement_limits.crosses_level(state_.shard->id, loaded_batch, instance, start, end);
}

BatchNumber ObstacleChecker::find_confirmed_step(PartitionId partition,
                                                 std::size_t step_count) const {
  if (const auto steps = state_.timeline.partition_steps.find(partition);
      steps != state_.timeline.partition_steps.end() && steps->second.size() > step_count) {
    return steps->second[steps->second.size() - 1 - step_count];
  }
  const auto inherited = inherited_steps_.find(partition);
  return inherited == inherited_steps_.end() ? 0 : inherited->second;
}

void ObstacleChecker::inherit_confirmed_step(const MapPartition& partition) {
  const Rectangle area = read_rectangle(partition.area());
  BatchNumber step = no_batch;
  for (const MapPartition& previous : state_.shard->map.partitions()) {
    const Rectangle other = read_rectangle(previous.area());
    if (other.min_x < area.max_x && area.min_x < other.max_x && other.min_y < area.max_y &&
        area.min_y < other.max_y) {
      step = std::min(step, find_confirmed_step(state_.to_city_id<PartitionId>(previous.id()),
                                                max_door_age_step_count));
    }
  }
  if (step != no_batch) inherited_steps_[state_.to_city_id<PartitionId>(partition.id())] = step;
}

// A feed has only saved records, and a timestamp may precede the save by any time. The partition's
// later steps prove the save.
BatchNumber ObstacleChecker::find_reported_step(PartitionId partition,
                                                BatchNumber known_batch) const {
  const auto steps = state_.timeline.partition_steps.find(partition);
  if (!state_.has_common_clock || steps == state_.timeline.partition_steps.end()) return 0;
  const BatchNumber last_batch = state_.timeline.find_batch(
      state_.timeline.batches[known_batch].time - max_neighbour_feed_age);
  const auto step_count = static_cast<std::size_t>(
      std::ranges::upper_bound(steps->second, last_batch) - steps->second.begin());
  return step_count > max_door_age_step_count
             ? steps->second[step_count - 1 - max_door_age_step_count]
             : 0;
}

Obstruction ObstacleChecker::verify_door(const SightLine& line, ObjectNumber number) const {
  const ReplayedObject& door = state_.objects[number];
  const PartitionId partition = state_.timeline.batches.back().partition;
  const bool is_crossed = line.crosses_closed_door({door.details, door.position});
  const Obstruction current = is_crossed ? Obstruction::certain : Obstruction::none;
  BatchNumber known_batch = find_confirmed_step(partition, max_door_age_step_count);
  if (door.partition == partition && state_.is_in_shard(door)) {
    // The action may precede the receipt of a recent grant, unless the node has written the door.
    const SavedBatch& last_write = state_.timeline.batches.at(door.touch_batch);
    if (door.grant_index <= state_.timeline.batches[known_batch].index ||
        (last_write.partition == partition && last_write.index > door.grant_index)) {
      return current;
    }
  }

  const bool is_foreign = door.shard != state_.shard->id;
  if (is_foreign) known_batch = find_reported_step(door.partition, known_batch);
  // A door that changes shards may be in no feed of the node.
  const std::vector<ShardId> shards = state_.timeline.objects[number].list_shards(
      {state_.timeline.batches[known_batch].time, state_.time});
  if ((is_foreign && !state_.has_common_clock) || shards.size() > 1) {
    if (is_crossed) return Obstruction::uncertain;
    known_batch = 0;
  }
  for (const VersionRun& run : std::views::reverse(state_.timeline.objects[number].runs)) {
    if (line.crosses_closed_door({run.details, run.position}) != is_crossed)
      return Obstruction::uncertain;
    if (run.first_batch <= known_batch) break;
  }
  return current;
}

void ObstacleChecker::check_climb(ObjectNumber number) {
  const double altitude_m = to_meters(state_.objects[number].position.z - 1);
  if (altitude_m < state_.shard->definition.flight_ceiling_m() ||
      state_.movement_limits.has_level(state_.objects[number].instance) ||
      std::ranges::any_of(state_.collect_group(number), [&](ObjectNumber member) {
        return state_.objects[member].details->is_npc() ||
               state_.movement_limits.can_fly(*state_.objects[member].details);
      })) {
    return;
  }
  state_.report({Promise::exact_replay}, "object {} climbs to {:.2f} m; the flight ceiling is {} m",
                state_.get_id(number), altitude_m, state_.shard->definition.flight_ceiling_m());
}

}  // namespace nimbara::bench
