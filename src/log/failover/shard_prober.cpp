#include "log/failover/shard_prober.h"

#include <fmt/core.h>

#include <algorithm>

#include "log/peers/log_timing.h"
#include "log_client/shard_link_pool.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {
namespace {

constexpr Duration ping_lifetime = 1s;
constexpr int max_probed_shard_count = 16;

bool has_both_roles(const proto::ProbeReply& reply) {
  return reply.has_gateway() && reply.has_node();
}

}  // namespace

bool ShardProber::should_start_round(const MissingPeers& missing) const {
  if (missing.is_subset_of({})) return false;
  return !missing.is_subset_of(probed_peers_) ||
         (!round_ && environment_.get_time() >= next_round_time_);
}

void ShardProber::start_round(const proto::WorldDefinition& definition, const MissingPeers& missing,
                              const std::vector<ShardId>& shards,
                              const std::vector<std::string>& follower_addresses,
                              const std::string& leader_address) {
  proto::ProbeRequest request;
  for (const ShardId shard : shards) {
    if (request.shards_size() < max_probed_shard_count &&
        std::ranges::count(request.shards(), to_number(shard)) == 0) {
      request.add_shards(to_number(shard));
    }
  }
  start_measurement(definition, request);
  probed_peers_ = missing;
  round_->leader_address = leader_address;
  round_->own_reply.set_has_gateway(!missing.lacks_gateways);
  round_->own_reply.set_has_node(!missing.lacks_nodes);
  for (const std::string& address : follower_addresses)
    targets_[environment_.dial(address)] = {address};
}

void ShardProber::cancel_round() {
  close_connections();
  round_.reset();
  result_.reset();
  probed_peers_ = {};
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
  start_measurement(definition, request);
  round_->requester = connection;
  round_->dial_duration = 1us * request.dial_duration_us();
  // A leader that lacks only shards does not wait that long.
  round_->is_extended = std::exchange(has_late_presence_, false) && request.shards().empty();
  request_time_ = round_->start_time;
}

void ShardProber::handle_shard_message(const std::string& bytes) {
  proto::ShardMessage message;
  if (!message.ParseFromString(bytes) || message.ping().unreachable_addresses().empty()) return;
  pings_[ShardId{message.source_shard()}] = {bytes, environment_.get_time() + ping_lifetime};
}

void ShardProber::record_presence(Role role) {
  if (request_time_) {
    const Duration delay = environment_.get_time() - *request_time_;
    has_late_presence_ |= delay >= log_timing.follower_probe_timeout &&
                          delay < log_timing.extended_follower_probe_timeout;
  }
  if (!round_) return;
  proto::ProbeReply& reply = round_->own_reply;
  role == Role::gateway ? reply.set_has_gateway(true) : reply.set_has_node(true);
}

void ShardProber::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  if (peer.role != Role::replica) return close_connection(connection);
  environment_.send(connection, make_peer_hello());
  Target& target = targets_.at(connection);
  target.connect_time = environment_.get_time();
  const Duration dial_duration = *target.connect_time - round_->start_time;
  round_->dial_duration = std::max(round_->dial_duration, dial_duration);
  if (target.shard_index) return;
  round_->has_reached_follower = true;
  proto::ToReplica message;
  *message.mutable_probe_request() = round_->request;
  message.mutable_probe_request()->set_dial_duration_us(to_microseconds(dial_duration));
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
  } else if (message.has_probe_reply() && !target.shard_index &&
             message.probe_reply().reachabilities_size() == round_->request.shards_size()) {
    round_->follower_replies[target.address] = message.probe_reply();
    if (has_more_roles(message.probe_reply(), round_->own_reply)) {
      round_->min_end_time = environment_.get_time() +
                             (log_timing.leader_probe_timeout - log_timing.follower_probe_timeout);
    }
  }
  close_connection(connection);
}

Instant ShardProber::poll() {
  if (round_ && environment_.get_time() >= get_deadline()) finish_round();
  return get_deadline();
}

void ShardProber::start_measurement(const proto::WorldDefinition& definition,
                                    const proto::ProbeRequest& request) {
  close_connections();
  round_ = Round{{ShardId{definition.shard()}, request}, environment_.get_time()};
  proto::FromReplica message;
  message.mutable_presence_request();
  for (const ConnectionId connection : peers_.collect_connections()) {
    const Peer& peer = *peers_.find_peer(connection);
    const Role role = peer.identity.role;
    if (peer.has_sent_hello && (role == Role::gateway || role == Role::simulation)) {
      peers_.send(connection, message);
    }
  }
  for (int index = 0; index < request.shards_size(); ++index) {
    round_->own_reply.add_reachabilities(proto::ProbeReply::REACHABILITY_NONE);
    for (const std::string& address :
         get_replica_addresses(definition, ShardId{request.shards(index)})) {
      targets_[environment_.dial(address)] = {address, index};
    }
  }
}

Instant ShardProber::get_deadline() const {
  if (!round_) return Instant::max();
  return round_->requester ? get_follower_deadline() : get_leader_deadline();
}

// A replica states its role one round trip after the dial, which itself takes at least one.
Instant ShardProber::get_follower_deadline() const {
  if (targets_.empty() && has_both_roles(round_->own_reply)) return round_->start_time;
  if (round_->is_extended) return round_->start_time + log_timing.extended_follower_probe_timeout;
  const Duration shard_timeout =
      targets_.empty() ? Duration{} : 2 * round_->dial_duration + log_timing.max_round_trip;
  return round_->start_time + std::clamp(shard_timeout, log_timing.follower_probe_timeout,
                                         log_timing.extended_follower_probe_timeout);
}

// The leader never ends early: a peer that has just started or resumed may reach a follower first.
Instant ShardProber::get_leader_deadline() const {
  const proto::ProbeReply& own_reply = round_->own_reply;
  Instant deadline =
      std::max(round_->min_end_time, round_->start_time + log_timing.leader_probe_timeout);
  if (std::ranges::any_of(round_->follower_replies, [&](const auto& entry) {
        return has_more_roles(entry.second, own_reply);
      })) {
    return deadline;
  }
  // A slow dial to a distant follower, or its slow reply, must not count as a failure.
  for (const auto& [connection, target] : targets_) {
    if (!target.shard_index &&
        (target.connect_time || !has_both_roles(own_reply) || !round_->has_reached_follower)) {
      deadline = std::max(deadline, round_->start_time + log_timing.extended_leader_probe_timeout);
    }
  }
  return deadline;
}

void ShardProber::close_connection(ConnectionId connection) {
  environment_.close(connection);
  targets_.erase(connection);
}

void ShardProber::close_connections() {
  while (!targets_.empty()) close_connection(targets_.begin()->first);
}

void ShardProber::finish_round() {
  close_connections();
  const Instant now = environment_.get_time();
  Round round = *std::exchange(round_, std::nullopt);
  if (!round.requester) {
    result_ = std::move(round);
    next_round_time_ = now + log_timing.probe_round_interval;
    return;
  }
  std::erase_if(pings_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  for (const auto& [shard, ping] : pings_) round.own_reply.add_pings(ping.bytes);
  proto::FromReplica message;
  *message.mutable_probe_reply() = round.own_reply;
  peers_.send(*round.requester, message);
}

}  // namespace nimbara::shard
