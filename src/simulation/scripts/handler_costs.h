// The measured time of the handlers of each root.
#pragma once

#include <map>

#include "simulation/clock/step_scheduler.h"

namespace nimbara::simulation {

class HandlerCosts {
 public:
  void add_duration(ObjectId root, Duration duration) {
    if (duration > Duration{}) step_durations_[root] += duration;
  }
  void remove_root(ObjectId root);
  void finish_step();

  // Both are per step, and smoothed like the cost of the step.
  [[nodiscard]] const std::map<ObjectId, Duration>& get_root_costs() const { return root_costs_; }
  [[nodiscard]] Duration get_total_cost() const { return total_cost_; }

 private:
  std::map<ObjectId, Duration> step_durations_;
  std::map<ObjectId, Duration> root_costs_;
  Duration total_cost_{};
};

}  // namespace nimbara::simulation
