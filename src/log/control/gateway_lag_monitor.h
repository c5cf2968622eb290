// Decides when the gateways can't keep up with the feed, so that the nodes must take fewer steps.
#pragma once

#include <map>
#include <optional>

#include "core/process.h"

namespace nimbara::shard {

// The clients of a single lagging gateway leave it instead.
class GatewayLagMonitor {
 public:
  // `wait` is how long the gateway has read updates without reaching the answer to its probe, or 0
  // for a new probe. It counts from the next poll.
  void record_wait(ConnectionId connection, Duration wait);
  void poll(Instant now);
  [[nodiscard]] bool are_gateways_overloaded() const { return are_gateways_overloaded_; }

 private:
  struct Reader {
    std::optional<Duration> new_wait;  // The longest since the last poll.
    Instant contact_time;
    Instant lag_time;
    Instant long_lag_time;
  };

  std::map<ConnectionId, Reader> readers_;
  bool are_gateways_overloaded_ = false;
};

}  // namespace nimbara::shard
