// Judges this gateway's packet loss by the fraction of its active clients' connections that had a
// recent TCP retransmission; see journal/real-packet-loss.md.
#pragma once

#include <string>

#include "core/containers.h"
#include "core/segment_counter.h"

namespace nimbara::gateway {

// The minimum allows for the sampling error, so equally lossy gateways don't exchange clients.
struct LossDelays {
  Duration minimum{};
  Duration maximum{};
};

class RetransmissionMonitor {
 public:
  // With a null `counter`, the delays are 0.
  explicit RetransmissionMonitor(SegmentCounter* counter) : counter_(counter) {}

  // Adds `connection` to the sample, unless that is full or has a connection of `account`. It stays
  // only while the offer is repeated.
  void offer_connection(const std::string& account, ConnectionId connection, Instant now);
  // Call it about every 100 ms.
  [[nodiscard]] LossDelays measure_delays(Instant now);

 private:
  struct SampledConnection {
    ConnectionId id{};
    SegmentCounts counts;
    Instant start_time;
    Instant offer_time;
    Instant loss_expiry_time;
  };

  // Returns false if `connection` is closed or no longer offered.
  [[nodiscard]] bool update_counts(SampledConnection& connection, Instant now);

  SegmentCounter* counter_;
  HashMap<std::string, SampledConnection> connections_;  // By account.
};

}  // namespace nimbara::gateway
