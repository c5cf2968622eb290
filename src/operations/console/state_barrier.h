// Makes a read of the console's copy of the state wait for what the console has already reported
// from a faster source: a gateway's result or a leader's status.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "operations/history/service/service.h"

namespace nimbara::console {

// Thread-safe.
class StateBarrier {
 public:
  using Condition = std::function<bool(const history::CityState&)>;

  // A condition expires after 1 s, since the console may be cut off from the log.
  void add_condition(Condition condition);
  // Returns once each condition that was added before the call has held or expired.
  void await_conditions(const history::HistoryService& service) const;

 private:
  struct Entry {
    Condition condition;
    Instant expiry_time;
  };

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
};

}  // namespace nimbara::console
