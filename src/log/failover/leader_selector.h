// Decides whether a follower would serve better than the leader, by one ranking: first what it
// reaches, from the rounds of ShardProber, and then its delay, from VoterMonitor.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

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

struct VoterRating {
  Duration delay{};
  std::string address;
  bool is_candidate = false;  // It has caught up, gets a CPU, and lacks no role that another has.
  auto operator<=>(const VoterRating&) const = default;
};

struct VoterComparison {
  std::vector<VoterRating> ratings;  // Fastest first.
  // Present while this replica leads, has been slow for long enough, and may transfer for that.
  std::optional<Duration> slow_leader_delay;
};

struct LeadershipTransfer {
  enum class Cause : std::uint8_t { reachability, delay };
  Cause cause = Cause::reachability;
  std::string address;  // If it is empty, the next member.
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
//
// The delay decides among equals. A slow leader transfers to no follower that reaches less.
class LeaderSelector {
 public:
  explicit LeaderSelector(Environment& environment) : environment_(environment) {}

  void handle_round(const ProbeResult& result, const UnreachableReplicas& unreachable_replicas,
                    Instant now);
  void handle_comparison(VoterComparison comparison, Instant now);
  // Returns the transfer that one of those two calls has decided.
  [[nodiscard]] std::optional<LeadershipTransfer> take_transfer() {
    return std::exchange(transfer_, std::nullopt);
  }
  // Returns whether a transfer follows if further rounds have the result of the last one.
  [[nodiscard]] bool needs_confirmation(Instant now) const {
    return !round_counts_.empty() || (stalled_round_count_ > 0 && !random_backoff_.is_holding(now));
  }
  void clear_candidates() {
    round_counts_.clear();
    stalled_round_count_ = 0;
  }

 private:
  [[nodiscard]] std::optional<std::string> select_successor(
      const ProbeResult& result, const UnreachableReplicas& unreachable_replicas, Instant now);
  // Returns Duration::max() for a voter that is no candidate.
  [[nodiscard]] Duration get_candidate_delay(const std::string& address) const;
  [[nodiscard]] std::optional<std::string> select_random_successor(const ProbeResult& result,
                                                                   Instant now);

  Environment& environment_;
  std::optional<LeadershipTransfer> transfer_;
  std::vector<VoterRating> ratings_;
  // The followers that have reached less than this leader in a round, until when that counts.
  std::map<std::string, Instant> exclusion_end_times_;
  int stalled_round_count_ = 0;  // Consecutive ones in a local minimum.
  Backoff random_backoff_{10s, 5min, 5min};
  std::map<std::string, int> round_counts_;  // Consecutive rounds in which a follower was better.
  int unanswered_round_count_ = 0;  // Consecutive ones with missing peers and without a follower.
  // For transfers that exchange one broken link for another, which its other end may repair.
  Backoff exchange_backoff_{10s, 5min, 5min};
};

}  // namespace nimbara::shard
