#include "log/peers/peer_table.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace nimbara::shard {
namespace {

constexpr std::size_t snapshot_window_byte_count = 4 * chunk_byte_count;
// No single snapshot may reach the limit of a queue, however many objects it has.
constexpr std::size_t max_snapshot_charge = std::size_t{32} << 20U;

std::size_t get_charge(const FeedSnapshot& snapshot) {
  return std::min(snapshot.get_memory_byte_count(), max_snapshot_charge);
}

}  // namespace

void PeerTable::add_peer(ConnectionId connection, const PeerIdentity& identity) {
  peers_[connection] = {identity};
}

void PeerTable::remove_peer(ConnectionId connection) {
  backlogs_.erase(connection);
  if (peers_.erase(connection) != 0) ended_connections_.push_back(connection);
}

Peer* PeerTable::find_peer(ConnectionId connection) {
  const auto entry = peers_.find(connection);
  return entry == peers_.end() ? nullptr : &entry->second;
}

std::vector<ConnectionId> PeerTable::collect_connections() const {
  std::vector<ConnectionId> connections;
  connections.reserve(peers_.size());
  for (const auto& [connection, peer] : peers_) connections.push_back(connection);
  return connections;
}

void PeerTable::send(ConnectionId connection, const proto::FromReplica& message) {
  send_serialized(connection, message.SerializeAsString());
}

void PeerTable::send_serialized(ConnectionId connection, std::string message) {
  if (!check_queue_limit(connection)) return;
  const auto backlog = backlogs_.find(connection);
  if (backlog == backlogs_.end()) return environment_.send(connection, std::move(message));
  backlog->second.byte_count += message.size();
  backlog->second.entries.emplace_back(std::move(message));
}

void PeerTable::send_snapshot(ConnectionId connection, FeedSnapshot snapshot) {
  if (!check_queue_limit(connection)) return;
  Backlog& backlog = backlogs_[connection];
  backlog.byte_count += get_charge(snapshot);
  backlog.entries.emplace_back(std::move(snapshot));
}

Instant PeerTable::poll() {
  for (auto& [connection, backlog] : backlogs_) send_backlog(connection, backlog);
  std::erase_if(backlogs_, [](const auto& entry) { return entry.second.entries.empty(); });
  return backlogs_.empty() ? Instant::max() : environment_.get_time() + chunk_interval;
}

bool PeerTable::check_queue_limit(ConnectionId connection) {
  const std::size_t byte_count = get_queued_byte_count(connection);
  if (byte_count > max_queue_byte_count_) {
    refuse(connection, fmt::format("{} bytes are queued for this connection; the limit is {}",
                                   byte_count, max_queue_byte_count_));
  }
  return peers_.contains(connection);
}

void PeerTable::send_backlog(ConnectionId connection, Backlog& backlog) {
  std::size_t queued_byte_count = environment_.get_queued_byte_count(connection);
  for (; !backlog.entries.empty(); backlog.entries.pop_front()) {
    if (auto* message = std::get_if<std::string>(&backlog.entries.front())) {
      backlog.byte_count -= message->size();
      environment_.send(connection, std::move(*message));
      continue;
    }
    auto& snapshot = std::get<FeedSnapshot>(backlog.entries.front());
    while (!snapshot.is_empty()) {
      if (queued_byte_count >= snapshot_window_byte_count) return;
      std::string chunk = snapshot.take_partial_update();
      queued_byte_count += chunk.size();
      environment_.send(connection, std::move(chunk));
    }
    backlog.byte_count -= get_charge(snapshot);
  }
}

void PeerTable::refuse(ConnectionId connection, const std::string& reason, bool is_revoked) {
  const Peer* peer = find_peer(connection);
  if (peer == nullptr) return;
  spdlog::warn("closing a connection of credential '{}': {}", peer->identity.credential_name,
               reason);
  proto::FromReplica message;
  message.mutable_refusal()->set_reason(reason);
  message.mutable_refusal()->set_is_revoked(is_revoked);
  environment_.send(connection, message.SerializeAsString());
  environment_.close(connection);
  remove_peer(connection);
}

std::size_t PeerTable::get_queued_byte_count(ConnectionId connection) {
  if (!peers_.contains(connection)) return 0;
  const auto backlog = backlogs_.find(connection);
  return environment_.get_queued_byte_count(connection) +
         (backlog == backlogs_.end() ? 0 : backlog->second.byte_count);
}

std::vector<ConnectionId> PeerTable::take_ended_connections() {
  return std::exchange(ended_connections_, {});
}

}  // namespace nimbara::shard
