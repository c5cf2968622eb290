#include "simulation/clock/step_window.h"

#include <algorithm>

namespace nimbara::simulation {
namespace {

// Several times a commit between distant sites. An input needs about three such delays.
constexpr Duration max_timely_delay = 750ms;
// Between the two late steps. A full window would repeat the first one's delay.
constexpr std::size_t max_probing_step_count = 3;
// These keep the lowest clock rate while a commit takes up to 1.8 s. A log that can't save even
// that rate would only hold a larger window as a queue ahead of the inputs.
constexpr std::size_t max_throttled_step_count = 4;

}  // namespace

void StepWindow::record_step(Sequence sequence, Instant now) { steps_.push_back({sequence, now}); }

bool StepWindow::is_full() const {
  if (!late_save_time_) return steps_.size() >= max_unsaved_step_count;
  return steps_.size() >=
         (slot_count_per_step_ == 1 ? max_probing_step_count : max_throttled_step_count);
}

void StepWindow::remove_saved_steps(Sequence saved_sequence, Instant now) {
  for (; !steps_.empty() && steps_.front().sequence <= saved_sequence; steps_.pop_front()) {
    const Instant send_time = steps_.front().send_time;
    if (now - send_time <= max_timely_delay) {
      // The last steps before the end of a long delay are timely too.
      if (late_save_time_ && send_time < *late_save_time_) continue;
      slot_count_per_step_ = std::max(slot_count_per_step_ - 1, 1);
      if (slot_count_per_step_ == 1) late_save_time_.reset();
    } else if (!late_save_time_) {
      late_save_time_ = now;
    } else if (send_time >= *late_save_time_) {
      late_save_time_ = now;
      throttle_steps();
    }
  }
}

}  // namespace nimbara::simulation
