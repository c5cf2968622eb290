#include "log/peers/reachability_monitor.h"

#include <algorithm>
#include <utility>

#include "log_client/shard_link_pool.h"

namespace nimbara::shard {
namespace {

constexpr Duration round_duration = 500ms;
constexpr Duration report_lifetime = 1s;

bool is_reported_silent(const proto::ReachabilityReport& report, ShardId shard) {
  return std::ranges::count(report.silent_shards(), to_number(shard)) > 0;
}

}  // namespace

void ReachabilityMonitor::check_replicas(const proto::WorldDefinition& layout,
                                         std::vector<ShardId> silent_shards) {
  const Instant now = environment_.get_time();
  silent_shards_ = std::move(silent_shards);
  std::erase_if(reports_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  if (now < next_round_time_) return;
  finish_round();
  for (const ShardId shard : silent_shards_) failures_.try_emplace(shard);
  // A failed replica stays in the reports until it accepts a dial, so that the leadership does not
  // return to it.
  for (auto& [shard, failures] : failures_) {
    const bool is_silent = std::ranges::count(silent_shards_, shard) > 0;
    for (const std::string& address : get_replica_addresses(layout, shard)) {
      if (!is_silent && !failures.previous_round.contains(address)) continue;
      failures.current_round.insert(address);
      dials_.emplace(environment_.dial(address), Dial{shard, address});
    }
  }
  if (!dials_.empty()) next_round_time_ = now + round_duration;
}

proto::ReachabilityReport ReachabilityMonitor::make_report(ShardId destination) const {
  proto::ReachabilityReport report;
  for (const ShardId shard : silent_shards_) report.add_silent_shards(to_number(shard));
  if (const auto entry = failures_.find(destination); entry != failures_.end()) {
    for (const std::string& address : entry->second.confirmed) {
      report.add_unreachable_addresses(address);
    }
  }
  for (const auto& [source, received] : reports_) {
    if (is_reported_silent(received.report, destination)) {
      report.add_waiting_shards(to_number(source));
    }
  }
  return report;
}

void ReachabilityMonitor::handle_report(ShardId source, const proto::ReachabilityReport& report) {
  if (report.silent_shards().empty() && report.unreachable_addresses().empty()) {
    reports_.erase(source);
  } else {
    reports_[source] = {report, environment_.get_time() + report_lifetime};
  }
}

std::vector<ShardId> ReachabilityMonitor::collect_disconnected_shards(
    const std::string& leader_address) const {
  std::vector<ShardId> shards = silent_shards_;
  for (const auto& [shard, addresses] : collect_unreachable_replicas(leader_address)) {
    if (addresses.contains(leader_address)) shards.push_back(shard);
  }
  return shards;
}

std::map<ShardId, std::set<std::string>> ReachabilityMonitor::collect_unreachable_replicas(
    const std::string& leader_address) const {
  std::map<ShardId, std::set<std::string>> replicas;
  for (const auto& [source, received] : reports_) {
    const auto& addresses = received.report.unreachable_addresses();
    replicas[source].insert(addresses.begin(), addresses.end());
    // A link that works is more recent evidence than a failed dial.
    if (!is_reported_silent(received.report, own_shard_)) replicas[source].erase(leader_address);
  }
  return replicas;
}

bool ReachabilityMonitor::has_silent_peer(const std::function<bool(ShardId)>& has_link) const {
  for (const auto& [source, received] : reports_) {
    for (const std::uint32_t shard : received.report.silent_shards()) {
      if (ShardId{shard} == own_shard_ || !has_link(ShardId{shard})) return true;
    }
  }
  return !silent_shards_.empty();
}

std::optional<ShardId> ReachabilityMonitor::handle_connect(ConnectionId connection,
                                                           const PeerIdentity& peer) {
  if (peer.role != Role::replica) return std::nullopt;
  const Dial& dial = dials_.at(connection);
  failures_.at(dial.shard).current_round.erase(dial.address);
  if (std::ranges::count(silent_shards_, dial.shard) == 0) return std::nullopt;
  return dial.shard;
}

void ReachabilityMonitor::close_connections() {
  for (const auto& [connection, dial] : std::exchange(dials_, {})) environment_.close(connection);
}

void ReachabilityMonitor::finish_round() {
  close_connections();
  for (auto& [shard, failures] : failures_) {
    if (failures.current_round == failures.previous_round) {
      failures.confirmed = failures.current_round;
    }
    failures.previous_round = std::exchange(failures.current_round, {});
  }
  std::erase_if(failures_, [](const auto& entry) {
    return entry.second.previous_round.empty() && entry.second.confirmed.empty();
  });
}

}  // namespace nimbara::shard
