#include "tools/checker/checks/motion_audit.h"

#include <algorithm>
#include <glm/geometric.hpp>
#include <glm/vec3.hpp>

#include "level/collision_mesh.h"
#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {
namespace {

using enum Promise;

constexpr Duration interval_duration = 5s;
constexpr Duration max_checkpoint_gap = 250ms;
constexpr double min_full_rate = 0.99;
constexpr double floor_rate = 0.1;
constexpr double min_dilated_rate = floor_rate * min_full_rate;
constexpr double max_dilated_rate = 0.9;
constexpr double max_floor_rate = 0.125;
constexpr double min_full_step_fraction = 0.98;
constexpr double door_reach_m = 1;

double get_length(Vector3 vector) { return get_distance({}, vector); }

// Returns whether a wall, a steep slope or a ceiling is near a body that has walked up to `length`
// to `feet`. The body's shape is that of docs/guides/levels.md.
bool is_near_obstacle(const level::CollisionMesh& mesh, Vector3 feet, double length) {
  constexpr double min_walkable_normal_z = 0.71;
  constexpr double step_height = 0.5 * quanta_per_meter;
  const auto reach = static_cast<std::int32_t>(length + 0.5 * quanta_per_meter);
  const level::Bounds box{feet - Vector3{reach, reach, reach},
                          feet + Vector3{reach, reach, reach + to_quanta(1.8)}};
  bool is_near = false;
  mesh.visit_triangles(box, [&](const level::Triangle& triangle) {
    level::Bounds bounds;
    bounds.include_triangle(triangle);
    if (!bounds.overlaps(box)) return;
    const auto get_offset = [&](Vector3 point) {
      const Vector3 offset = point - triangle[0];
      return glm::dvec3{offset.x, offset.y, offset.z};
    };
    const glm::dvec3 normal =
        glm::normalize(glm::cross(get_offset(triangle[1]), get_offset(triangle[2])));
    const double plane_height = -glm::dot(normal, get_offset(feet)) / normal.z;
    is_near |= !(std::abs(normal.z) >= min_walkable_normal_z) || plane_height > step_height;
  });
  return is_near;
}

bool is_near_building(const proto::Building& building, InstanceId instance, Vector3 position,
                      double reach) {
  return InstanceId{building.instance()} == instance &&
         read_rectangle(building.footprint()).contains(position, static_cast<std::int64_t>(reach));
}

}  // namespace

MotionAudit::MotionAudit(const RunContext& context)
    : context_(context), timeline_(context.timeline) {
  for (ObjectNumber object = 0; object < timeline_.objects.size(); ++object) {
    const std::vector<VersionRun>& runs = timeline_.objects[object].runs;
    const auto first_present =
        std::ranges::find_if(runs, [](const VersionRun& run) { return run.details->is_present; });
    if (first_present != runs.end() && first_present->details->has_kind(proto::KIND_DOOR)) {
      door_positions_.push_back(runs.back().position);
    }
  }
  std::ranges::sort(door_positions_, {}, &Vector3::x);
}

void MotionAudit::audit_object(ObjectNumber object, SampleSet& samples) const {
  VersionCursor version(timeline_, object, timeline_.find_batch(context_.load.start));
  std::optional<Interval> interval;
  Instant step_time = context_.load.start;
  bool is_overloaded = false;  // In any version since step_time.
  while (version.get_next_batch() != no_batch && step_time <= context_.load.end) {
    const bool was_moving = version.is_moving();
    const Vector3 previous_velocity = version.get_velocity();
    is_overloaded = is_overloaded || context_.is_batch_overloaded[version.get_batch_number()];
    version.advance();
    if (was_moving && version.is_moving() && !version.get_run().has_movement_row) continue;
    const Instant time = version.get_batch().time;
    const bool was_overloaded = std::exchange(is_overloaded, false) ||
                                context_.is_batch_overloaded[version.get_batch_number()];
    if (interval && was_overloaded) interval->overloaded_duration += time - step_time;
    if (was_moving && time - step_time > max_checkpoint_gap) {
      check_gap(object, {step_time, time}, was_overloaded);
    }
    step_time = time;
    if (!version.is_moving() || !version.get_run().has_movement_row) {
      interval.reset();
      continue;
    }
    if (interval) {
      add_step(object, version, previous_velocity, *interval);
      if (time - interval->start_time < interval_duration) continue;
      if (time <= context_.load.end) finish_interval(object, *interval, time, samples);
    }
    interval = Interval{time};
  }
  if (version.is_moving() && step_time < context_.load.end) {
    check_gap(object, {step_time, context_.harness.drain_end_time}, false);
  }
}

void MotionAudit::check_gap(ObjectNumber object, const Period& gap, bool is_overloaded) const {
  const ObjectId id = timeline_.objects[object].id;
  const double start_s = context_.get_run_time_s(gap.start);
  const double duration_ms = to_milliseconds(gap.get_duration());
  const bool is_affected = context_.is_affected(object, get_excusable_period(gap.start, gap.end));
  if (gap.end > context_.get_deadline(gap.start, {{object}})) {
    context_.findings.add_violation(
        {is_affected ? node_replacement : overload_retention},
        "moving object {} has no saved event for {:.0f} ms from {:.3f} s", id, duration_ms,
        start_s);
  }
  const auto checkpoint =
      std::ranges::lower_bound(timeline_.checkpoint_times, gap.start - checkpoint_duration);
  if (checkpoint != timeline_.checkpoint_times.end() && *checkpoint <= gap.end && !is_overloaded &&
      !context_.overlaps_fault_window(get_excusable_period(gap.start, gap.end))) {
    context_.findings.add_violation(
        {checkpoint_latency},
        "moving object {} has a gap of {:.0f} ms at a checkpoint, from {:.3f} s", id, duration_ms,
        start_s);
  }
}

// Returns 0 if the object does not follow a command of its own that the speed limit permits.
double MotionAudit::get_commanded_speed_mps(ObjectNumber object,
                                            const VersionCursor& version) const {
  const SavedDetails& details = version.get_details();
  if (details.is_npc()) {
    return details.public_state.parent() == 0 ? details.route_speed_mm_per_s / 1000.0 : 0;
  }
  const ClientFacts* client = context_.find_client(object);
  if (client == nullptr) return 0;
  if (const ObjectNumber parent = timeline_.find_object(ObjectId{details.public_state.parent()});
      parent != no_object) {
    const proto::PublicState& vehicle =
        VersionCursor(timeline_, parent, version.get_batch_number()).get_details().public_state;
    if (vehicle.parent() != 0 || vehicle.riders().empty() ||
        ObjectId{vehicle.riders(0)} != client->history->character) {
      return 0;
    }
  }
  // A new session may reuse the sequences of unsaved moves, so search back from the batch's time.
  const std::deque<MoveInput>& moves = client->history->moves;
  const auto move =
      std::find_if(std::make_reverse_iterator(std::ranges::upper_bound(
                       moves, version.get_batch().time + 20ms, {}, &MoveInput::send_time)),
                   moves.rend(), [&](const MoveInput& candidate) {
                     return candidate.sequence <= version.get_run().last_move_sequence;
                   });
  if (move == moves.rend()) return 0;
  const double speed_mps = get_length(move->velocity_mm_per_s) / 1000;
  return speed_mps <= get_speed_limit_mps(details) + 0.002 ? speed_mps : 0;
}

// Returns whether the city's edge, a level or a closed door can have shortened the step of the
// group.
bool MotionAudit::is_obstructed(ObjectNumber object, const VersionCursor& version,
                                double commanded_length) const {
  const BatchNumber batch = version.get_batch_number();
  const Rectangle city = read_rectangle(timeline_.definition.bounds());
  const double reach = to_quanta(door_reach_m) + commanded_length;
  const InstanceId instance =
      resolve_instance(timeline_.definition, version.get_details().instance);
  const auto levels = timeline_.levels.find(instance);
  const auto is_blocked_on_level = [&](Vector3 position) {
    return levels != timeline_.levels.end() &&
           (std::ranges::any_of(levels->second,
                                [&](const auto& entry) {
                                  return is_near_obstacle(*entry.second, position,
                                                          commanded_length);
                                }) ||
            std::ranges::any_of(timeline_.definition.buildings(), [&](const auto& building) {
              return is_near_building(building, instance, position, reach);
            }));
  };
  return std::ranges::any_of(timeline_.collect_group(object, batch), [&](ObjectNumber member) {
    const Vector3 position = VersionCursor(timeline_, member, batch).get_position();
    const auto find_door = [&](double x) {
      return std::ranges::lower_bound(door_positions_, x, {}, &Vector3::x);
    };
    return !city.contains(position, -static_cast<std::int64_t>(reach)) ||
           is_blocked_on_level(position) ||
           std::any_of(find_door(position.x - reach), find_door(position.x + reach + 1),
                       [&](Vector3 door) { return get_distance(door, position) <= reach; });
  });
}

void MotionAudit::add_step(ObjectNumber object, const VersionCursor& version,
                           Vector3 previous_velocity, Interval& interval) const {
  ++interval.step_count;
  if (interval.has_unknown_command) return;
  const Vector3 velocity = version.get_velocity();
  // On a level a player's command is horizontal, so a slope or a fall must not make up for it.
  const bool follows_level = timeline_.levels.contains(resolve_instance(
                                 timeline_.definition, version.get_details().instance)) &&
                             !version.get_details().is_npc();
  const double length = get_length({velocity.x, velocity.y, follows_level ? 0 : velocity.z});
  const double commanded_length =
      get_commanded_speed_mps(object, version) * quanta_per_meter / timeline_.definition.tick_hz();
  interval.path_length += length;
  interval.commanded_length += commanded_length;
  if (commanded_length == 0) {
    interval.has_unknown_command = true;
  } else if (length < commanded_length * min_full_step_fraction) {
    // An NPC's step ends early at a waypoint.
    interval.has_unknown_command = version.get_details().is_npc()
                                       ? velocity != previous_velocity
                                       : is_obstructed(object, version, commanded_length);
  }
}

void MotionAudit::finish_interval(ObjectNumber object, const Interval& interval, Instant end_time,
                                  SampleSet& samples) const {
  const Period period{interval.start_time, end_time};
  const bool is_steady = !context_.overlaps_fault_window(period);
  const bool has_forced_overload = !context_.harness.overloads.empty();
  const double step_rate = interval.step_count / to_seconds(period.get_duration());
  const double step_ratio = step_rate / timeline_.definition.tick_hz();
  const ObjectId id = timeline_.objects[object].id;
  const double start_s = context_.get_run_time_s(period.start);
  if (is_steady && !has_forced_overload && step_ratio < min_full_rate) {
    context_.findings.add_violation(
        {tick_rate}, "object {} has {:.2f} steps per second in the 5 s from {:.3f} s", id,
        step_rate, start_s);
  }
  if (interval.has_unknown_command) return;
  const double clock_rate = step_ratio * interval.path_length / interval.commanded_length;
  Sample sample = make_sample(context_, period, clock_rate, object);
  sample.is_steady = is_steady;
  samples.add_sample(Series::clock_rate, sample);
  if (!is_steady) return;
  const double overloaded_fraction =
      to_seconds(interval.overloaded_duration) / to_seconds(period.get_duration());
  const double min_rate =
      std::max(has_forced_overload ? min_full_rate - (1 - floor_rate) * overloaded_fraction : 0,
               min_dilated_rate);
  if (clock_rate < min_rate) {
    context_.findings.add_violation(
        {time_dilation},
        "object {} has clock rate {:.3f} in the 5 s from {:.3f} s; the minimum is {:.3f}", id,
        clock_rate, start_s, min_rate);
  }
  if (overloaded_fraction > 0) {
    context_.findings.add_coverage(Coverage::dilation, clock_rate <= max_dilated_rate);
    context_.findings.add_coverage(Coverage::dilation_floor, clock_rate <= max_floor_rate);
  }
}

}  // namespace nimbara::bench
