// Expresses the packet loss of a node's link to its leader as a delay. Most retransmissions are too
// quick to show in round trips, but consecutive ones stall a step; see journal/real-packet-loss.md.
#pragma once

#include <deque>

#include "core/segment_counter.h"

namespace nimbara::simulation {

class LinkLossMeter {
 public:
  // With a null `counter`, the delay is 0.
  explicit LinkLossMeter(SegmentCounter* counter) : counter_(counter) {}

  // Returns 10 ms for each percent of the recent segments that were retransmitted.
  [[nodiscard]] Duration measure_delay(ConnectionId connection, Instant now);

 private:
  struct Sample {
    Instant time;
    SegmentCounts counts;
  };

  SegmentCounter* counter_;
  ConnectionId connection_{};
  std::deque<Sample> samples_;
};

}  // namespace nimbara::simulation
