// Measures how long a replica has needed so far to sync entries that exist.
#pragma once

#include "core/ids.h"
#include "core/time.h"

namespace nimbara::raft {

// Times one entry at a time, so get_lag is a lower bound of the oldest unsynced entry's age.
class SyncLag {
 public:
  void record_progress(Duration now, LogIndex synced_index, LogIndex last_index) {
    if (synced_index >= last_index) {
      timed_index_ = {};
    } else if (synced_index >= timed_index_) {
      timed_index_ = last_index;
      start_time_ = now;
    }
  }

  [[nodiscard]] Duration get_lag(Duration now) const {
    return timed_index_ == LogIndex{} ? Duration{} : now - start_time_;
  }

 private:
  LogIndex timed_index_{};
  Duration start_time_{};
};

}  // namespace nimbara::raft
