// The connections of a replica to simulation nodes, gateways and administrators' tools.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/process.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

struct Peer {
  PeerIdentity identity;
  bool has_sent_hello = false;
};

class PeerTable {
 public:
  PeerTable(Environment& environment, std::size_t max_queue_byte_count)
      : environment_(environment), max_queue_byte_count_(max_queue_byte_count) {}

  void add_peer(ConnectionId connection, const PeerIdentity& identity);
  void remove_peer(ConnectionId connection);
  // Returns nullptr for a connection that has ended.
  [[nodiscard]] Peer* find_peer(ConnectionId connection);
  [[nodiscard]] std::vector<ConnectionId> collect_connections() const;

  // These ignore a connection that has ended, and end one whose queue is over the limit.
  void send(ConnectionId connection, const proto::FromReplica& message);
  void send_serialized(ConnectionId connection, std::string message);
  // Sends a Refusal and ends the connection.
  void refuse(ConnectionId connection, const std::string& reason);
  [[nodiscard]] std::size_t get_queued_byte_count(ConnectionId connection);

  // Returns the connections that have ended since the last call, for whichever reason. Their state
  // is released then, so that a send never invalidates the sender's iterators.
  [[nodiscard]] std::vector<ConnectionId> take_ended_connections();

 private:
  Environment& environment_;
  std::size_t max_queue_byte_count_;
  std::map<ConnectionId, Peer> peers_;
  std::vector<ConnectionId> ended_connections_;
};

}  // namespace nimbara::shard
