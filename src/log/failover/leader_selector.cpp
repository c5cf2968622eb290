#include "log/failover/leader_selector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace nimbara::shard {
namespace {

// One round can mislead: the other shard may have returned between two probes.
constexpr int confirmation_round_count = 2;
// If both ends of a cut link transferred at once, their successors might be cut off as well.
constexpr int deferred_round_count = 4;
// Until then, a deferred transfer in another shard may still lower the number of broken links.
constexpr int min_stalled_round_count = deferred_round_count + confirmation_round_count;
// Rounds repeat every second while a peer is missing.
constexpr Duration round_lifetime = 3s;

// Lower is better.
struct Rank {
  int missing_role_count = 0;
  std::size_t broken_link_count = 0;  // To other shards' leaders, in either direction.
  int unreached_shard_count = 0;      // Counts the shards of which the member reaches no replica.
  int failed_dialler_count = 0;       // Shards that can't dial the member.
  auto operator<=>(const Rank&) const = default;
};

Rank rank_member(const proto::ProbeRequest& request, const std::string& address,
                 const proto::ProbeReply& reply, const UnreachableReplicas& unreachable_replicas) {
  Rank rank{.missing_role_count = (reply.has_gateway() ? 0 : 1) + (reply.has_node() ? 0 : 1)};
  std::set<ShardId> broken_shards;
  for (int index = 0; index < request.shards_size(); ++index) {
    if (reply.reachabilities(index) == proto::ProbeReply::REACHABILITY_LEADER) continue;
    broken_shards.insert(ShardId{request.shards(index)});
    if (reply.reachabilities(index) == proto::ProbeReply::REACHABILITY_NONE) {
      ++rank.unreached_shard_count;
    }
  }
  for (const auto& [shard, addresses] : unreachable_replicas) {
    if (!addresses.contains(address)) continue;
    broken_shards.insert(shard);
    ++rank.failed_dialler_count;
  }
  rank.broken_link_count = broken_shards.size();
  return rank;
}

bool has_all_roles(const proto::ProbeReply& reply, const proto::ProbeReply& reference) {
  return (reply.has_gateway() || !reference.has_gateway()) &&
         (reply.has_node() || !reference.has_node());
}

// Returns whether `reply` repairs links, but only ones that a transfer in a shard with a lower
// number would repair too.
bool should_defer_transfer(const ProbeResult& result, const proto::ProbeReply& reply) {
  bool has_repair = false;
  for (int index = 0; index < result.request.shards_size(); ++index) {
    const auto own_reachability = result.own_reply.reachabilities(index);
    if (reply.reachabilities(index) <= own_reachability) continue;
    if (own_reachability == proto::ProbeReply::REACHABILITY_NONE ||
        ShardId{result.request.shards(index)} > result.own_shard) {
      return false;
    }
    has_repair = true;
  }
  return has_repair;
}

// Returns whether `reply` has `reachability` for a shard for which this leader has another.
bool has_new_reachability(const ProbeResult& result, const proto::ProbeReply& reply,
                          proto::ProbeReply::Reachability reachability) {
  for (int index = 0; index < result.request.shards_size(); ++index) {
    if (reply.reachabilities(index) == reachability &&
        result.own_reply.reachabilities(index) != reachability) {
      return true;
    }
  }
  return false;
}

// Returns nothing unless a follower shows that a missing leader exists.
std::vector<std::string> collect_random_candidates(const ProbeResult& result) {
  bool has_cut_link = false;
  std::vector<std::string> addresses;
  std::vector<std::string> repairing_addresses;
  for (const auto& [address, reply] : result.follower_replies) {
    const bool repairs_link =
        has_new_reachability(result, reply, proto::ProbeReply::REACHABILITY_LEADER);
    has_cut_link |= repairs_link;
    if (!has_all_roles(reply, result.own_reply) ||
        has_new_reachability(result, reply, proto::ProbeReply::REACHABILITY_NONE)) {
      continue;
    }
    (repairs_link ? repairing_addresses : addresses).push_back(address);
  }
  // Without a follower that repairs the link, both of its ends must transfer.
  return has_cut_link && repairing_addresses.empty() ? addresses : repairing_addresses;
}

}  // namespace

bool has_more_roles(const proto::ProbeReply& follower, const proto::ProbeReply& leader) {
  return has_all_roles(follower, leader) && !has_all_roles(leader, follower);
}

void LeaderSelector::handle_round(const ProbeResult& result,
                                  const UnreachableReplicas& unreachable_replicas, Instant now) {
  if (std::optional<std::string> address = select_successor(result, unreachable_replicas, now))
    transfer_ = {LeadershipTransfer::Cause::reachability, std::move(*address)};
}

// The successor is nearer to the fastest voter, which may be no candidate, than to this leader.
void LeaderSelector::handle_comparison(VoterComparison comparison, Instant now) {
  ratings_ = std::move(comparison.ratings);
  std::erase_if(exclusion_end_times_, [&](const auto& entry) { return now >= entry.second; });
  if (!comparison.slow_leader_delay || transfer_) return;
  for (const auto& [delay, address, is_candidate] : ratings_) {
    if (2 * delay >= ratings_.front().delay + *comparison.slow_leader_delay) return;
    if (!is_candidate || exclusion_end_times_.contains(address)) continue;
    transfer_ = {LeadershipTransfer::Cause::delay, address};
    return;
  }
}

Duration LeaderSelector::get_candidate_delay(const std::string& address) const {
  const auto rating = std::ranges::find(ratings_, address, &VoterRating::address);
  return rating != ratings_.end() && rating->is_candidate ? rating->delay : Duration::max();
}

std::optional<std::string> LeaderSelector::select_successor(
    const ProbeResult& result, const UnreachableReplicas& unreachable_replicas, Instant now) {
  const Rank own_rank =
      rank_member(result.request, result.leader_address, result.own_reply, unreachable_replicas);
  // Raft also runs on the connections that the followers dial, and a successor can probe again.
  const bool reaches_no_shard = own_rank.unreached_shard_count > 0 &&
                                own_rank.unreached_shard_count == result.request.shards_size();
  const bool is_unanswered =
      (own_rank.missing_role_count > 0 || reaches_no_shard) && !result.has_reached_follower;
  unanswered_round_count_ = is_unanswered ? unanswered_round_count_ + 1 : 0;
  if (unanswered_round_count_ >= confirmation_round_count && !exchange_backoff_.is_holding(now)) {
    spdlog::warn(
        "this leader lacks gateways, simulation nodes or other shards and can't dial any follower; "
        "requesting a leadership transfer");
    exchange_backoff_.start_hold(now, exchange_backoff_.get_next_hold(now));
    unanswered_round_count_ = 0;
    return "";
  }
  // Its only gain rests on reports, which the other shards' new leaders forget.
  const auto is_exchange = [&](Rank rank) {
    rank.failed_dialler_count = own_rank.failed_dialler_count;
    return rank == own_rank;
  };
  std::map<std::string, int> earlier_counts = std::exchange(round_counts_, {});
  std::optional<std::string> successor;
  Rank best_rank = own_rank;
  for (const auto& [address, reply] : result.follower_replies) {
    const Rank rank = rank_member(result.request, address, reply, unreachable_replicas);
    exclusion_end_times_[address] = rank > own_rank ? now + round_lifetime : now;
    if (rank >= own_rank || !has_all_roles(reply, result.own_reply) ||
        (is_exchange(rank) && exchange_backoff_.is_holding(now))) {
      continue;
    }
    const int round_count = round_counts_[address] = earlier_counts[address] + 1;
    const int required_count =
        should_defer_transfer(result, reply) ? deferred_round_count : confirmation_round_count;
    const bool is_better = !successor || std::pair{rank, get_candidate_delay(address)} <
                                             std::pair{best_rank, get_candidate_delay(*successor)};
    if (is_better && (round_count >= required_count || has_more_roles(reply, result.own_reply))) {
      best_rank = rank;
      successor = address;
    }
  }
  if (round_counts_.empty()) return select_random_successor(result, now);
  if (!successor) return std::nullopt;
  spdlog::warn(
      "replica {} is connected to {} that this leader is not; requesting a leadership transfer",
      *successor,
      best_rank.missing_role_count < own_rank.missing_role_count ? "gateways or simulation nodes"
                                                                 : "other shards");
  if (is_exchange(best_rank)) {
    exchange_backoff_.start_hold(now, exchange_backoff_.get_next_hold(now));
  }
  clear_candidates();
  return successor;
}

std::optional<std::string> LeaderSelector::select_random_successor(const ProbeResult& result,
                                                                   Instant now) {
  const std::vector<std::string> addresses = collect_random_candidates(result);
  stalled_round_count_ =
      addresses.empty() || random_backoff_.is_holding(now) ? 0 : stalled_round_count_ + 1;
  // If both ends of a link transferred at once, each would then see a gain in going back. So the
  // lower shard goes first, and a random delay separates the remaining cases.
  const bool is_deferred = std::ranges::all_of(addresses, [&](const std::string& address) {
    return should_defer_transfer(result, result.follower_replies.at(address));
  });
  if (stalled_round_count_ < (is_deferred ? 2 : 1) * min_stalled_round_count ||
      environment_.draw_random_number() % 2 == 0) {
    return std::nullopt;
  }
  const std::string& successor = addresses[environment_.draw_random_number() % addresses.size()];
  spdlog::warn(
      "no member reaches the leaders of all other shards; requesting a leadership transfer to "
      "replica {}",
      successor);
  random_backoff_.start_hold(now, random_backoff_.get_next_hold(now));
  clear_candidates();
  return successor;
}

}  // namespace nimbara::shard
