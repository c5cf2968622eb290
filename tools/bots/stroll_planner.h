// The movement pattern `stroll`: a pedestrian in a crowd.
#pragma once

#include "tools/bots/workload.h"

namespace nimbara::bench {

// Walks to nearby points, each at a new speed, with sidesteps and stops. Its acceleration and its
// turn rate are limited, so that a turn, a stop and a start each take several moves.
class StrollPlanner {
 public:
  StrollPlanner(const Workload& workload, const MovementPhase& phase, RandomStream& random,
                double time_s);

  // `interval_s` is the time until the next call.
  [[nodiscard]] Point plan_velocity(double time_s, Point position, double interval_s,
                                    double max_speed_mps);

 private:
  void start_walk(double time_s, Point position);
  void finish_walk(double time_s);
  void turn_toward(Point offset, double time_s, double interval_s);

  const Workload& workload_;
  const MovementPhase& phase_;
  RandomStream& random_;
  Area area_;
  double heading_radians_;
  double speed_mps_ = 0;
  std::optional<Point> destination_;  // Absent during a stop.
  double target_speed_mps_ = 0;
  double walk_start_time_s_;  // During a stop, of the next walk.
  double walk_deadline_s_ = 0;
  double sidestep_radians_ = 0;
  double sidestep_end_time_s_ = 0;
};

}  // namespace nimbara::bench
