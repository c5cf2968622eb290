// The patterns of a scenario's movement_phases are:
// - `idle`: Moves with zero velocity.
// - `wander`: Random waypoints in `zone`, with rests that add up to `idle_fraction`.
// - `stroll`: Walks of 2 to 15 m in `zone`, each at a new speed, with sidesteps, and stops that add
//   up to `idle_fraction`. A player accelerates at 2 m/s² and turns at 180°/s at most. NPCs
//   `wander` instead.
// - `travel`: To a random point of `zone`, then `wander`.
// - `travel_repeatedly`: A new point of `zone` on each arrival.
// - `follow_path`: Along `path` from its nearest segment, within a band `lateral_spread_m` wide. At
//   the end it loops, wanders in `final_zone` or stops.
// - `disperse`: Away from the cohort's centroid, up to the edge of the city.
// - `teleport`: One teleport into `zone` within `spread_s`, then `wander`.
// - `alternate_teleport`: Teleports to each of `zones` in turn, and wanders there for `dwell_s`
//   (5).
// - `oscillate_at_boundary`: Each pair teleports to a boundary between two owners in `zone`, and
//   crosses it in opposite directions, with `amplitude_m` (5) and `period_s` (4).
//
// `retarget_period_s` draws a new destination periodically. Bots pass doors at 1.5 m. A player on
// foot is limited to 8 m/s; a higher `speed_mps` prints a warning. A named placement of NPCs may be
// listed in `cohorts`, with any pattern. Its NPCs get their routes and teleports within about 5 s
// of the due time, and keep the last route after the phase.
#include "tools/bots/movement_planner.h"

#include <numbers>
#include <utility>

#include "protocol/codec/partition_map.h"

namespace nimbara::bench {
namespace {

// From the tick of the latest received position to the tick that applies the next move.
constexpr double control_delay_s = 0.08;
constexpr double door_lookahead_s = 0.6;
constexpr double arrival_radius_m = 0.25;
constexpr Range rest_cycle_s{10, 30};
constexpr double radians_per_degree = std::numbers::pi / 180;
constexpr double weave_reversal_degrees = 20;

std::uint32_t get_owner(const proto::PartitionMap& map, Point point) {
  const auto* partition = find_partition(map, Pose{.position = to_position(point)});
  return partition == nullptr ? 0 : partition->session();
}

double find_next_phase_change(const Scenario& scenario, double time_s) {
  double change_time_s = never_s;
  for (const MovementPhase& phase : scenario.movement_phases) {
    for (const double bound_s : {phase.window_s.min, phase.window_s.max}) {
      if (bound_s > time_s) change_time_s = std::min(change_time_s, bound_s);
    }
  }
  return change_time_s;
}

}  // namespace

const MovementPhase* find_movement_phase(const Scenario& scenario, const std::string& cohort,
                                         double time_s) {
  const MovementPhase* result = nullptr;
  for (const MovementPhase& phase : scenario.movement_phases) {
    if (phase.window_s.contains(time_s) && has_name(phase.cohorts, cohort)) result = &phase;
  }
  return result;
}

bool uses_teleport(MovementPattern pattern) {
  return pattern == MovementPattern::teleport || pattern == MovementPattern::alternate_teleport ||
         pattern == MovementPattern::oscillate_at_boundary;
}

std::size_t find_next_path_index(const Path& path, Point position) {
  std::size_t best_index = 1;
  double best_distance_m = never_s;
  for (std::size_t index = 1; index < path.points_m.size(); ++index) {
    const double distance_m =
        get_segment_distance(position, path.points_m[index - 1], path.points_m[index]);
    if (distance_m >= best_distance_m) continue;
    best_index = index;
    best_distance_m = distance_m;
  }
  return best_index;
}

Point get_path_point(const Path& path, std::size_t index, double offset_m) {
  const std::size_t end_index = std::max<std::size_t>(index, 1);
  const Point direction = get_direction(path.points_m[end_index] - path.points_m[end_index - 1]);
  return path.points_m[index] + Point{-direction.y, direction.x} * offset_m;
}

// Bisects between two points of the zone that have different owners. Both players of a pair draw
// the same points. If one node owns the whole zone, the search continues in the whole city.
Boundary find_boundary(const Workload& workload, const MovementPhase& phase,
                       const std::string& cohort, std::size_t pair_index) {
  constexpr int draw_count_per_area = 100;
  const ZoneMap& zones = workload.get_zones();
  const proto::PartitionMap map = workload.get_partitions();
  RandomStream random(workload.get_scenario().seed, "pair:" + cohort, pair_index);
  const Area zone_area = zones.draw_area(phase.zone, phase.window_s.min, random);
  Point first;
  Point second;
  for (int count = 0; count < 2 * draw_count_per_area; ++count) {
    const Area area = count < draw_count_per_area ? zone_area : std::nullopt;
    first = zones.draw_point(area, random);
    second = zones.draw_point(area, random);
    if (get_owner(map, first) != get_owner(map, second)) break;
  }
  while (get_length(second - first) > arrival_radius_m) {
    const Point middle = (first + second) * 0.5;
    (get_owner(map, middle) == get_owner(map, first) ? first : second) = middle;
  }
  // Partition edges are parallel to the axes.
  const bool is_edge_vertical = get_owner(map, first) != get_owner(map, {second.x, first.y});
  return {(first + second) * 0.5, is_edge_vertical ? Point{1, 0} : Point{0, 1}};
}

double draw_rest_change_delay_s(const MovementPhase& phase, bool is_resting, RandomStream& random) {
  if (phase.idle_fraction == 1) return never_s;
  return random.draw_uniform(rest_cycle_s) *
         (is_resting ? phase.idle_fraction : 1 - phase.idle_fraction);
}

MovementPlanner::MovementPlanner(const Workload& workload, const GeneratedPlayer& player)
    : workload_(workload),
      player_(player),
      random_(workload.get_scenario().seed, "movement:" + player.cohort, player.index_in_cohort) {}

MovementCommand MovementPlanner::plan_move(double time_s, Point position, double interval_s,
                                           double max_speed_mps) {
  if (time_s >= phase_end_time_s_) {
    const Scenario& scenario = workload_.get_scenario();
    phase_end_time_s_ = find_next_phase_change(scenario, time_s);
    const MovementPhase* phase = find_movement_phase(scenario, player_.cohort, time_s);
    if (std::exchange(phase_, phase) != phase) start_phase(time_s, position);
  }
  MovementCommand command;
  if (phase_ == nullptr) return command;
  if (time_s >= teleport_time_s_) {
    command.teleport_destination = start_teleport(time_s);
    position = *command.teleport_destination;
  }
  if (time_s >= retarget_time_s_) start_travel(phase_->zone, time_s, position);
  if (stroll_) {
    command.velocity_mps = stroll_->plan_velocity(
        time_s, position + velocity_mps_ * control_delay_s, interval_s, max_speed_mps);
  } else if (stage_ == Stage::oscillating) {
    const Point velocity = get_oscillation_velocity(time_s, position);
    command.velocity_mps = get_direction(velocity) * std::min(get_length(velocity), max_speed_mps);
  } else if (stage_ != Stage::stopped && !is_resting(time_s)) {
    command.velocity_mps = steer(time_s, position + velocity_mps_ * control_delay_s, interval_s,
                                 std::min(speed_mps_, max_speed_mps));
  }
  velocity_mps_ = command.velocity_mps;
  if (workload_.get_scenario().weave_degrees > 0) command.velocity_mps = weave_velocity();
  return command;
}

// A change of the planned direction can cancel a turn, and a second turn then follows.
Point MovementPlanner::weave_velocity() {
  const double min_turn_radians = workload_.get_scenario().weave_degrees * radians_per_degree / 4;
  Point velocity_mps = rotate_vector(velocity_mps_, advance_weave());
  if (get_length(get_direction(velocity_mps) - weave_direction_) < min_turn_radians) {
    velocity_mps = rotate_vector(velocity_mps_, advance_weave());
  }
  weave_direction_ = get_direction(velocity_mps);
  return velocity_mps;
}

// Consecutive turns mostly have one sign, so that two moves in one step don't cancel each other.
double MovementPlanner::advance_weave() {
  if (weave_deviation_degrees_ * weave_sign_ > weave_reversal_degrees) weave_sign_ = -weave_sign_;
  weave_deviation_degrees_ +=
      weave_sign_ * random_.draw_uniform({0.5, 1}) * workload_.get_scenario().weave_degrees;
  return weave_deviation_degrees_ * radians_per_degree;
}

void MovementPlanner::start_phase(double time_s, Point position) {
  stroll_.reset();
  stage_ = Stage::stopped;
  retarget_time_s_ = teleport_time_s_ = never_s;
  velocity_mps_ = {};
  if (phase_ == nullptr) return;
  const ZoneMap& zones = workload_.get_zones();
  speed_mps_ = random_.draw_uniform(phase_->speed_mps);
  is_resting_ = random_.draw_boolean(phase_->idle_fraction);
  rest_change_time_s_ =
      time_s + random_.draw_uniform({0, rest_cycle_s.min}) *
                   (is_resting_ ? phase_->idle_fraction : 1 - phase_->idle_fraction);
  switch (phase_->pattern) {
    case MovementPattern::idle:
      break;
    case MovementPattern::stroll:
      stroll_.emplace(workload_, *phase_, random_, time_s);
      break;
    case MovementPattern::wander:
      start_travel(phase_->zone, time_s, position);
      stage_ = Stage::wandering;
      break;
    case MovementPattern::travel:
    case MovementPattern::travel_repeatedly:
      start_travel(phase_->zone, time_s, position);
      break;
    case MovementPattern::follow_path: {
      const Path& path = *find_by_name(workload_.get_scenario().paths, phase_->path);
      lateral_offset_m_ = random_.draw_uniform({-0.5, 0.5}) * phase_->lateral_spread_m;
      path_index_ = find_next_path_index(path, position);
      destination_ = zones.clamp_to_city(get_path_point(path, path_index_, lateral_offset_m_));
      stage_ = Stage::following_path;
      break;
    }
    case MovementPattern::disperse: {
      const Point direction = get_direction(position - workload_.get_centroid(player_.cohort));
      const double distance_m = speed_mps_ * (phase_->window_s.max - time_s + 1);
      destination_ = zones.clip_segment(position, position + direction * distance_m);
      stage_ = Stage::traveling;
      break;
    }
    case MovementPattern::alternate_teleport:
      next_zone_index_ = 0;
      [[fallthrough]];
    case MovementPattern::teleport:
    case MovementPattern::oscillate_at_boundary:
      teleport_time_s_ = phase_->window_s.min + random_.draw_uniform({0, phase_->spread_s});
      break;
  }
}

void MovementPlanner::start_travel(const std::string& zone, double time_s, Point position) {
  area_ = workload_.get_zones().draw_area(zone, time_s, random_);
  destination_ = workload_.get_zones().draw_player_point(area_, position, random_);
  stage_ = Stage::traveling;
  const bool can_retarget = phase_->pattern != MovementPattern::follow_path;
  retarget_time_s_ = can_retarget ? time_s + phase_->retarget_period_s.value_or(never_s) : never_s;
}

void MovementPlanner::handle_arrival(double time_s, Point position) {
  if (stage_ == Stage::following_path) {
    advance_on_path(time_s, position);
  } else if (phase_->pattern == MovementPattern::disperse) {
    stage_ = Stage::stopped;
  } else if (phase_->pattern == MovementPattern::travel_repeatedly) {
    start_travel(phase_->zone, time_s, position);
  } else {
    destination_ = workload_.get_zones().draw_player_point(area_, position, random_);
    stage_ = Stage::wandering;
  }
}

void MovementPlanner::advance_on_path(double time_s, Point position) {
  const Path& path = *find_by_name(workload_.get_scenario().paths, phase_->path);
  path_index_ = (path_index_ + 1) % path.points_m.size();
  if (path_index_ != 0 || path.loop) {
    destination_ =
        workload_.get_zones().clamp_to_city(get_path_point(path, path_index_, lateral_offset_m_));
  } else if (phase_->final_zone.empty()) {
    stage_ = Stage::stopped;
  } else {
    start_travel(phase_->final_zone, time_s, position);
  }
}

Point MovementPlanner::start_teleport(double time_s) {
  teleport_time_s_ = never_s;
  if (phase_->pattern == MovementPattern::oscillate_at_boundary) {
    stage_ = Stage::oscillating;
    const Boundary boundary =
        find_boundary(workload_, *phase_, player_.cohort, player_.index_in_cohort / 2);
    oscillation_axis_ = boundary.normal;
    destination_ = boundary.point;
    return destination_;
  }
  const std::string* zone = &phase_->zone;
  if (phase_->pattern == MovementPattern::alternate_teleport) {
    zone = &phase_->zones[next_zone_index_++ % phase_->zones.size()];
    teleport_time_s_ = time_s + random_.draw_uniform(phase_->dwell_s);
  }
  const ZoneMap& zones = workload_.get_zones();
  area_ = zones.draw_area(*zone, time_s, random_);
  const Point position = zones.draw_player_point(area_, std::nullopt, random_);
  destination_ = zones.draw_player_point(area_, position, random_);
  stage_ = Stage::wandering;
  return position;
}

bool MovementPlanner::is_resting(double time_s) {
  const double fraction = phase_->idle_fraction;
  if (stage_ != Stage::wandering || fraction == 0) return false;
  if (fraction < 1 && time_s >= rest_change_time_s_) {
    is_resting_ = !is_resting_;
    rest_change_time_s_ = time_s + draw_rest_change_delay_s(*phase_, is_resting_, random_);
  }
  return is_resting_;
}

// A triangle wave, which has constant speed. The direction aims at the next extreme, so that an
// error in the position does not accumulate.
Point MovementPlanner::get_oscillation_velocity(double time_s, Point position) const {
  const double cycles = (time_s - phase_->window_s.min) / phase_->period_s + 0.25 +
                        (player_.index_in_cohort % 2) * 0.5;
  const double sign = cycles - std::floor(cycles) < 0.5 ? 1 : -1;
  const Point to_extreme =
      destination_ + oscillation_axis_ * (sign * phase_->amplitude_m) - position;
  return get_direction(to_extreme) * (4 * phase_->amplitude_m / phase_->period_s);
}

Point MovementPlanner::steer(double time_s, Point position, double interval_s, double speed_mps) {
  const DoorMap& doors = workload_.get_doors();
  const double door_margin_m = doors.is_near_door(destination_) ? 2 * DoorMap::clearance_m : 0;
  if (get_length(destination_ - position) <=
      arrival_radius_m + door_margin_m + speed_mps * interval_s) {
    handle_arrival(time_s, position);
    if (stage_ == Stage::stopped) return {};
  }
  const Point offset = destination_ - position;
  const double lookahead_m =
      std::min(get_length(offset), speed_mps * (door_lookahead_s + interval_s));
  return doors.find_free_direction(position, get_direction(offset), lookahead_m) * speed_mps;
}

}  // namespace nimbara::bench
