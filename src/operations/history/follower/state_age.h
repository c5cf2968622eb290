// Bounds how old a reader's copy of one shard is.
#pragma once

#include <deque>

#include "core/ids.h"
#include "core/time.h"

namespace nimbara::history {

// A copy of this age or more is outdated. A healthy reader's is at most about 1 s old.
inline constexpr Duration max_state_age = 3s;
// From this age on, the service is not ready and the status reports a problem. A silent leader,
// which is the more specific cause, is reported before.
inline constexpr Duration max_ready_state_age = 12s;

class StateAge {
 public:
  // Every copy is outdated until the first record_log_end.
  explicit StateAge(Instant now) : samples_{{LogIndex{}, now - max_state_age}} {}

  // No entry after `index` was saved before `time`.
  void record_log_end(LogIndex index, Instant time) {
    if (samples_.size() == max_sample_count) samples_.erase(samples_.begin() + 1);
    samples_.push_back({index, time});
  }

  // Later calls of get_age have at least this `index`.
  void trim_samples(LogIndex index) {
    while (samples_.size() > 1 && samples_[1].index <= index) samples_.pop_front();
  }

  // Returns the time since a copy at `index` was last known to have every saved entry.
  [[nodiscard]] Duration get_age(LogIndex index, Instant now) const {
    Instant time = samples_.front().time;
    for (const Sample& sample : samples_) {
      if (sample.index <= index) time = std::max(time, sample.time);
    }
    return now - time;
  }

 private:
  static constexpr std::size_t max_sample_count = 64;

  struct Sample {
    LogIndex index{};
    Instant time;
  };

  std::deque<Sample> samples_;  // Oldest first.
};

}  // namespace nimbara::history
