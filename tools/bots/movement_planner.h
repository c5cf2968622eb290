// Turns the movement phases of one player into velocities.
#pragma once

#include "core/prefetch.h"
#include "tools/bots/stroll_planner.h"
#include "tools/bots/workload.h"

namespace nimbara::bench {

struct MovementCommand {
  Point velocity_mps;
  std::optional<Point> teleport_destination;
};

// Returns the last phase of `cohort` whose window contains `time_s`, or nullptr.
[[nodiscard]] const MovementPhase* find_movement_phase(const Scenario& scenario,
                                                       const std::string& cohort, double time_s);
[[nodiscard]] bool uses_teleport(MovementPattern pattern);

// Returns the index of the point of `path` to which an object at `position` continues.
[[nodiscard]] std::size_t find_next_path_index(const Path& path, Point position);
// Returns the point of `path` at `index`, moved to the left of its segment by `offset_m`.
[[nodiscard]] Point get_path_point(const Path& path, std::size_t index, double offset_m);

struct Boundary {
  Point point;
  Point normal;  // Has length 1.
};

// Returns where one pair of `cohort` crosses a boundary between two owners.
[[nodiscard]] Boundary find_boundary(const Workload& workload, const MovementPhase& phase,
                                     const std::string& cohort, std::size_t pair_index);
// Returns the duration of a rest, or of the movement between two.
[[nodiscard]] double draw_rest_change_delay_s(const MovementPhase& phase, bool is_resting,
                                              RandomStream& random);

class MovementPlanner {
 public:
  MovementPlanner(const Workload& workload, const GeneratedPlayer& player);

  // `position` is the latest saved one, and `interval_s` the time until the next call. The speed
  // of the result is at most `max_speed_mps`.
  [[nodiscard]] MovementCommand plan_move(double time_s, Point position, double interval_s,
                                          double max_speed_mps);
  [[gnu::always_inline]] void prefetch_state() const { prefetch_range(this, &weave_direction_); }

 private:
  enum class Stage : std::uint8_t { stopped, traveling, wandering, following_path, oscillating };

  void start_phase(double time_s, Point position);
  void start_travel(const std::string& zone, double time_s, Point position);
  void handle_arrival(double time_s, Point position);
  void advance_on_path(double time_s, Point position);
  [[nodiscard]] Point start_teleport(double time_s);
  [[nodiscard]] bool is_resting(double time_s);
  [[nodiscard]] Point get_oscillation_velocity(double time_s, Point position) const;
  // Returns velocity_mps_, turned as Scenario::weave_degrees requires.
  [[nodiscard]] Point weave_velocity();
  // Returns the deviation in radians from the planned direction.
  [[nodiscard]] double advance_weave();
  [[nodiscard]] Point steer(double time_s, Point position, double interval_s, double speed_mps);

  const Workload& workload_;
  const GeneratedPlayer& player_;
  const MovementPhase* phase_ = nullptr;
  double phase_end_time_s_ = -never_s;  // The next start or end of any phase.
  Stage stage_ = Stage::stopped;
  double speed_mps_ = 0;
  Area area_;
  Point destination_;  // The center while oscillating.
  Point velocity_mps_;
  double retarget_time_s_ = never_s;
  double teleport_time_s_ = never_s;
  std::size_t next_zone_index_ = 0;
  std::size_t path_index_ = 0;
  double lateral_offset_m_ = 0;
  Point oscillation_axis_;
  bool is_resting_ = false;
  double rest_change_time_s_ = 0;
  std::optional<StrollPlanner> stroll_;
  double weave_deviation_degrees_ = 0;
  double weave_sign_ = 1;
  Point weave_direction_;  // The direction of the latest move.
  RandomStream random_;    // Last, because it is large and most moves don't use it.
};

}  // namespace nimbara::bench
