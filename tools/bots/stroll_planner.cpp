#include "tools/bots/stroll_planner.h"

#include <numbers>

namespace nimbara::bench {
namespace {

using std::numbers::pi;

constexpr Range walk_length_m{2, 15};
constexpr Range start_delay_s{0, 2};
constexpr double stop_probability = 0.5;  // After a walk.
constexpr double acceleration_mps2 = 2;
constexpr double turn_radians_per_s = pi;
constexpr double max_sidestep_radians = pi / 8;
constexpr double sidestep_rate_hz = 1;
constexpr double min_arrival_radius_m = 0.25;
constexpr double door_lookahead_s = 0.7;

}  // namespace

StrollPlanner::StrollPlanner(const Workload& workload, const MovementPhase& phase,
                             RandomStream& random, double time_s)
    : workload_(workload),
      phase_(phase),
      random_(random),
      area_(workload.get_zones().draw_area(phase.zone, time_s, random)),
      heading_radians_(random.draw_uniform({-pi, pi})),
      walk_start_time_s_(phase.idle_fraction == 1 ? never_s
                                                  : time_s + random.draw_uniform(start_delay_s)) {}

Point StrollPlanner::plan_velocity(double time_s, Point position, double interval_s,
                                   double max_speed_mps) {
  // A destination inside the turning circle can't be reached.
  const double arrival_radius_m =
      min_arrival_radius_m + speed_mps_ * (interval_s + 1 / turn_radians_per_s);
  if (destination_ &&
      (get_length(*destination_ - position) <= arrival_radius_m || time_s >= walk_deadline_s_)) {
    finish_walk(time_s);
  }
  if (!destination_ && time_s >= walk_start_time_s_) start_walk(time_s, position);
  if (destination_) turn_toward(*destination_ - position, time_s, interval_s);
  const double max_change_mps = acceleration_mps2 * interval_s;
  speed_mps_ = std::clamp(std::min(target_speed_mps_, max_speed_mps), speed_mps_ - max_change_mps,
                          speed_mps_ + max_change_mps);
  if (speed_mps_ == 0) return {};
  return workload_.get_doors().find_free_direction(
             position, rotate_vector({1, 0}, heading_radians_), speed_mps_ * door_lookahead_s) *
         speed_mps_;
}

void StrollPlanner::start_walk(double time_s, Point position) {
  const Point offset = workload_.get_zones().draw_player_point(area_, position, random_) - position;
  const double length_m = std::min(get_length(offset), random_.draw_uniform(walk_length_m));
  destination_ = position + get_direction(offset) * length_m;
  // Walks toward uniform points alone would gather the crowd at the center of the area.
  const Point any_destination =
      position + rotate_vector({length_m, 0}, random_.draw_uniform({-pi, pi}));
  if (workload_.get_zones().is_player_point(area_, position, any_destination)) {
    destination_ = any_destination;
  }
  target_speed_mps_ = random_.draw_uniform(phase_.speed_mps);
  walk_start_time_s_ = time_s;
  // A door or a grappler may keep the player from the destination.
  walk_deadline_s_ = time_s + 2 * (1 + length_m / target_speed_mps_);
}

void StrollPlanner::finish_walk(double time_s) {
  const double mean_stop_s = (time_s - walk_start_time_s_) * phase_.idle_fraction /
                             (1 - phase_.idle_fraction) / stop_probability;
  const bool stops = random_.draw_boolean(stop_probability);
  walk_start_time_s_ = time_s + (stops ? mean_stop_s * random_.draw_interval(1) : 0);
  destination_.reset();
  target_speed_mps_ = 0;
}

void StrollPlanner::turn_toward(Point offset, double time_s, double interval_s) {
  if (time_s >= sidestep_end_time_s_) {
    sidestep_radians_ = random_.draw_uniform({-max_sidestep_radians, max_sidestep_radians});
    sidestep_end_time_s_ = time_s + random_.draw_interval(sidestep_rate_hz);
  }
  const double error_radians =
      std::remainder(std::atan2(offset.y, offset.x) + sidestep_radians_ - heading_radians_, 2 * pi);
  const double max_turn_radians = turn_radians_per_s * interval_s;
  heading_radians_ += std::clamp(error_radians, -max_turn_radians, max_turn_radians);
}

}  // namespace nimbara::bench
