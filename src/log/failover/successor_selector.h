// Decides from the rounds of ShardProber whether a follower would serve better than the leader.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/backoff.h"
#include "core/ids.h"
#include "core/process.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

struct ProbeResult {
  ShardId own_shard{};
  proto::ProbeRequest request;
  std::string leader_address;
  proto::ProbeReply own_reply;
  std::map<std::string, proto::ProbeReply> follower_replies;  // By address.
  bool has_reached_follower = false;                          // A dial to one has succeeded.
};

// For each reporting shard, the members of this shard that it can't dial.
using UnreachableReplicas = std::map<ShardId, std::set<std::string>>;

// Returns whether `follower` has gateways or nodes while `leader` has none, and not vice versa.
[[nodiscard]] bool has_more_roles(const proto::ProbeReply& follower,
                                  const proto::ProbeReply& leader);

// Without gateways or without nodes the whole district stands still, so they count first. Then the
// fewest broken links to other shards' leaders win. Such a transfer lowers the number of broken
// links in the city, unless the successor has an inbound cut that is not reported yet. A peer that
// is down is missing for every member, and causes no transfer.
//
// In a local minimum, a random follower that repairs one link takes over although it breaks others,
// which their other ends may then repair. Those transfers have a backoff.
class SuccessorSelector {
 public:
  explicit SuccessorSelector(Environment& environment) : environment_(environment) {}

  // Call it for each round. Returns the address of the follower that should lead, if any.
  [[nodiscard]] std::optional<std::string> select_successor(
      const ProbeResult& result, const UnreachableReplicas& unreachable_replicas, Instant now);
  // Returns whether a transfer follows if further rounds have the result of the last one.
  [[nodiscard]] bool needs_confirmation(Instant now) const {
    return !round_counts_.empty() || (stalled_round_count_ > 0 && !random_backoff_.is_holding(now));
  }
  void clear_candidates() {
    round_counts_.clear();
    stalled_round_count_ = 0;
  }

 private:
  [[nodiscard]] std::optional<std::string> select_random_successor(const ProbeResult& result,
                                                                   Instant now);

  Environment& environment_;
  int stalled_round_count_ = 0;  // Consecutive ones in a local minimum.
  Backoff random_backoff_{10s, 5min, 5min};
  std::map<std::string, int> round_counts_;  // Consecutive rounds in which a follower was better.
  int unanswered_round_count_ = 0;  // Consecutive ones with missing peers and without a follower.
  // For transfers that exchange one broken link for another, which its other end may repair.
  Backoff exchange_backoff_{10s, 5min, 5min};
};

}  // namespace nimbara::shard
