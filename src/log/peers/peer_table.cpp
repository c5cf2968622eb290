#include "log/peers/peer_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace nimbara::shard {

void PeerTable::add_peer(ConnectionId connection, const PeerIdentity& identity) {
  peers_[connection] = {identity, get_stage_host(environment_).share_connection(connection)};
}

void PeerTable::remove_peer(ConnectionId connection) {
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
  const Peer& peer = peers_.at(connection);
  if (!peer.close_in_stage) return environment_.send(connection, std::move(message));
  peer.channel->send(std::move(message));
  if (std::ranges::count(unflushed_channels_, peer.channel) == 0) {
    unflushed_channels_.push_back(peer.channel);
  }
}

void PeerTable::flush_messages() {
  for (const auto& channel : unflushed_channels_) channel->flush_messages();
  unflushed_channels_.clear();
}

bool PeerTable::check_queue_limit(ConnectionId connection) {
  const std::size_t byte_count = get_queued_byte_count(connection);
  if (byte_count > max_queue_byte_count_) {
    refuse(connection, fmt::format("{} bytes are queued for this connection; the limit is {}",
                                   byte_count, max_queue_byte_count_));
  }
  return peers_.contains(connection);
}

void PeerTable::refuse(ConnectionId connection, const std::string& reason, bool is_revoked) {
  const Peer* peer = find_peer(connection);
  if (peer == nullptr) return;
  spdlog::warn("closing a connection of credential '{}': {}", peer->identity.credential_name,
               reason);
  proto::FromReplica message;
  message.mutable_refusal()->set_reason(reason);
  message.mutable_refusal()->set_is_revoked(is_revoked);
  peer->channel->send(message.SerializeAsString());
  if (peer->close_in_stage) {
    peer->channel->flush_messages();
    peer->close_in_stage();
  } else {
    environment_.close(connection);
  }
  remove_peer(connection);
}

std::size_t PeerTable::get_queued_byte_count(ConnectionId connection) {
  const Peer* peer = find_peer(connection);
  return peer == nullptr ? 0 : peer->channel->get_queued_byte_count();
}

std::vector<ConnectionId> PeerTable::take_ended_connections() {
  return std::exchange(ended_connections_, {});
}

}  // namespace nimbara::shard
