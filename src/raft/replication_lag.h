// Measures how far a replica's log is behind the leader's commit index, in time.
#pragma once

#include <deque>

#include "core/ids.h"
#include "core/time.h"

namespace nimbara::raft {

// get_lag is an upper bound of the age of the oldest committed entry that the replica lacks.
class ReplicationLag {
 public:
  explicit ReplicationLag(Duration now) : current_time_(now) {}

  // At `time`, the leader had committed no entry above `commit_index`.
  void add_sample(Duration time, LogIndex commit_index) {
    if (time <= current_time_) return;
    if (!samples_.empty() && time < samples_.back().time + sample_interval) return;
    if (samples_.size() == max_sample_count) samples_.pop_back();
    samples_.push_back({time, commit_index});
  }

  // The replica's log equals the leader's up to `index`.
  void record_progress(LogIndex index) {
    for (; !samples_.empty() && samples_.front().commit_index <= index; samples_.pop_front())
      current_time_ = samples_.front().time;
  }

  [[nodiscard]] Duration get_lag(Duration now) const { return now - current_time_; }

 private:
  static constexpr Duration sample_interval = 500ms;
  static constexpr std::size_t max_sample_count = 64;

  struct Sample {
    Duration time;
    LogIndex commit_index;
  };

  std::deque<Sample> samples_;  // Those that the replica has not reached, oldest first.
  Duration current_time_;       // The replica has every entry that was committed by then.
};

}  // namespace nimbara::raft
