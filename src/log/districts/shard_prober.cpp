#include "log/districts/shard_prober.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/shard_link_pool.h"

namespace nimbara::shard {
namespace {

constexpr Duration follower_timeout = 300ms;
// Longer, so that it gets the followers' replies, and a slow shard favours the leader.
constexpr Duration leader_timeout = 500ms;
constexpr Duration round_interval = 1s;
constexpr Duration candidacy_delay = 10s;
constexpr int max_probed_shard_count = 16;

bool is_better(const proto::ProbeReply& first, const proto::ProbeReply& second) {
  return std::ranges::equal(first.reachabilities(), second.reachabilities(),
                            std::greater_equal{}) &&
         !std::ranges::equal(first.reachabilities(), second.reachabilities());
}

// Appends one value per shard, for the connections that it dials to `address`.
void append_inbound_reachabilities(
    proto::ProbeReply& reply, const std::string& address,
    const std::map<ShardId, std::set<std::string>>& unreachable_replicas) {
  for (const auto& [shard, addresses] : unreachable_replicas) {
    reply.add_reachabilities(addresses.contains(address) ? proto::ProbeReply::REACHABILITY_NONE
                                                         : proto::ProbeReply::REACHABILITY_LEADER);
  }
}

}  // namespace

void ShardProber::start_round(const proto::WorldDefinition& definition,
                              const std::vector<ShardId>& shards,
                              const std::vector<std::string>& follower_addresses,
                              const std::string& leader_address,
                              std::map<ShardId, std::set<std::string>> unreachable_replicas) {
  if (environment_.get_time() - next_round_time_ > round_interval) candidates_.clear();
  proto::ProbeRequest request;
  for (const ShardId shard : shards) {
    if (request.shards_size() < max_probed_shard_count &&
        std::ranges::count(request.shards(), to_number(shard)) == 0) {
      request.add_shards(to_number(shard));
    }
  }
  dial_shards(definition, request, leader_timeout);
  round_->leader_address = leader_address;
  round_->unreachable_replicas = std::move(unreachable_replicas);
  for (const std::string& address : follower_addresses)
    targets_[environment_.dial(address)] = {address};
}

void ShardProber::handle_request(ConnectionId connection, const proto::WorldDefinition& definition,
                                 const proto::ProbeRequest& request) {
  const auto is_district = [&](std::uint32_t shard) {
    return std::cmp_less(shard, definition.districts_size());
  };
  if (request.shards_size() > max_probed_shard_count ||
      !std::ranges::all_of(request.shards(), is_district)) {
    return peers_.refuse(connection,
                         fmt::format("a probe may name up to {} of the city's {} districts",
                                     max_probed_shard_count, definition.districts_size()));
  }
  if (round_ || environment_.get_time() < candidacy_time_) return;
  dial_shards(definition, request, follower_timeout);
  round_->requester = connection;
}

void ShardProber::suspend_candidacy() {
  candidacy_time_ = environment_.get_time() + candidacy_delay;
}

void ShardProber::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  if (peer.role != Role::replica) return close_connection(connection);
  environment_.send(connection, make_peer_hello());
  if (targets_.at(connection).shard_index) return;
  proto::ToReplica message;
  *message.mutable_probe_request() = round_->request;
  environment_.send(connection, message.SerializeAsString());
}

void ShardProber::handle_message(ConnectionId connection, std::string_view bytes) {
  const Target& target = targets_.at(connection);
  proto::FromReplica message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) message.Clear();
  if (message.has_leader_status()) {
    if (!target.shard_index) return;
    if (message.leader_status().has_shard() &&
        message.leader_status().shard() != round_->request.shards(*target.shard_index)) {
      return close_connection(connection);
    }
    const auto reachability = message.leader_status().is_leader()
                                  ? proto::ProbeReply::REACHABILITY_LEADER
                                  : proto::ProbeReply::REACHABILITY_FOLLOWER;
    proto::ProbeReply& reply = round_->own_reply;
    reply.set_reachabilities(*target.shard_index,
                             std::max(reachability, reply.reachabilities(*target.shard_index)));
  } else if (message.has_probe_reply() && !target.shard_index) {
    round_->follower_replies[target.address] = message.probe_reply();
  }
  close_connection(connection);
}

Instant ShardProber::poll() {
  if (round_ && (targets_.empty() || environment_.get_time() >= round_->deadline)) finish_round();
  return round_ ? round_->deadline : Instant::max();
}

void ShardProber::dial_shards(const proto::WorldDefinition& definition,
                              const proto::ProbeRequest& request, Duration timeout) {
  round_ = Round{request, environment_.get_time() + timeout};
  for (int index = 0; index < request.shards_size(); ++index) {
    round_->own_reply.add_reachabilities(proto::ProbeReply::REACHABILITY_NONE);
    for (const std::string& address :
         get_replica_addresses(definition, ShardId{request.shards(index)})) {
      targets_[environment_.dial(address)] = {address, index};
    }
  }
}

void ShardProber::close_connection(ConnectionId connection) {
  environment_.close(connection);
  targets_.erase(connection);
}

void ShardProber::finish_round() {
  while (!targets_.empty()) close_connection(targets_.begin()->first);
  Round round = *std::exchange(round_, std::nullopt);
  if (!round.requester) return select_successor(std::move(round));
  proto::FromReplica message;
  *message.mutable_probe_reply() = round.own_reply;
  peers_.send(*round.requester, message);
}

// One round can mislead: the other shard may have returned between two probes.
void ShardProber::select_successor(Round round) {
  append_inbound_reachabilities(round.own_reply, round.leader_address, round.unreachable_replicas);
  const std::set<std::string> earlier_candidates = std::exchange(candidates_, {});
  const proto::ProbeReply* best_reply = &round.own_reply;
  for (auto& [address, reply] : round.follower_replies) {
    append_inbound_reachabilities(reply, address, round.unreachable_replicas);
    if (is_better(reply, round.own_reply)) candidates_.insert(address);
    if (!earlier_candidates.contains(address) || !is_better(reply, *best_reply)) continue;
    best_reply = &reply;
    successor_ = address;
  }
  if (successor_) {
    spdlog::warn(
        "replica {} is connected to other shards that this leader is not; requesting a "
        "leadership transfer",
        *successor_);
    candidates_.clear();
  }
  next_round_time_ = environment_.get_time() + (candidates_.empty() ? round_interval : Duration{});
}

}  // namespace nimbara::shard
