// Checks the pace of each object's saved steps: clock rate, tick rate, and gaps.
#pragma once

#include "tools/checker/checks/samples.h"

namespace nimbara::bench {

class MotionAudit {
 public:
  explicit MotionAudit(const RunContext& context);

  // Calls for different objects may run concurrently.
  void audit_object(ObjectNumber object, SampleSet& samples) const;

 private:
  // Consecutive steps of one moving object.
  struct Interval {
    Instant start_time;
    std::uint32_t step_count = 0;
    double path_length = 0;
    double commanded_length = 0;
    // The total of the waits for a step that began or ended on an overloaded node.
    Duration overloaded_duration{};
    bool has_unknown_command = false;
  };

  void check_gap(ObjectNumber object, const Period& gap, bool is_overloaded) const;
  void add_step(ObjectNumber object, const VersionCursor& version, Vector3 previous_velocity,
                Interval& interval) const;
  void finish_interval(ObjectNumber object, const Interval& interval, Instant end_time,
                       SampleSet& samples) const;
  [[nodiscard]] double get_commanded_speed_mps(ObjectNumber object,
                                               const VersionCursor& version) const;
  [[nodiscard]] bool is_obstructed(ObjectNumber object, const VersionCursor& version,
                                   double commanded_length) const;

  const RunContext& context_;
  const Timeline& timeline_;
  std::vector<Vector3> door_positions_;  // In ascending order of x.
};

}  // namespace nimbara::bench
