// Measures how far a replica is from the gateways and the nodes, which connect to every replica.
#pragma once

#include "log/peers/peer_table.h"

namespace nimbara::shard {

struct PeerDistance {
  // The sum of the mean round trips to the gateways and to the nodes, since an input and its result
  // make one of each.
  Duration round_trip_sum{};
  std::uint32_t role_count = 0;  // How many of those two roles have replied.
};

class DistanceMeter {
 public:
  explicit DistanceMeter(PeerTable& peers) : peers_(peers) {}

  void handle_reply(ConnectionId connection, const proto::PresenceReply& reply, Instant now);
  // Also sends the due requests.
  [[nodiscard]] PeerDistance measure_distance(Instant now);

 private:
  struct Samples {
    Duration min_round_trip = Duration::max();  // Queueing is no distance.
    int request_count = 0;
  };

  PeerTable& peers_;
  std::map<ConnectionId, Samples> samples_;
  Instant request_time_;
  PeerDistance distance_;
};

}  // namespace nimbara::shard
