// The flow control of a partition's steps. A log that falls behind slows the partition's clock.
#pragma once

#include <deque>

#include "simulation/clock/step_scheduler.h"

namespace nimbara::simulation {

// Inputs wait behind the unsaved steps of all partitions, so an overloaded log must get fewer steps
// than a full window. One late step is only an outage; a second one, sent after the first was
// saved, shows a standing queue.
class StepWindow {
 public:
  void record_step(Sequence sequence, Instant now);
  void remove_saved_steps(Sequence saved_sequence, Instant now);
  // Sets the lowest clock rate. Each timely step then raises it.
  void throttle_steps() { slot_count_per_step_ = max_slot_count_per_step; }
  [[nodiscard]] bool is_full() const;
  // Returns the age of the oldest unsaved step.
  [[nodiscard]] Duration get_log_delay(Instant now) const {
    return steps_.empty() ? Duration{} : now - steps_.front().send_time;
  }
  // Returns 1 unless the steps are throttled.
  [[nodiscard]] int get_slot_count_per_step() const { return slot_count_per_step_; }

 private:
  struct UnsavedStep {
    Sequence sequence{};
    Instant send_time;
  };

  std::deque<UnsavedStep> steps_;
  std::optional<Instant> late_save_time_;  // Absent after a timely step.
  int slot_count_per_step_ = 1;
};

}  // namespace nimbara::simulation
