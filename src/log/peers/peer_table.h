// The connections of a replica to simulation nodes, gateways and administrators' tools.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/stage.h"
#include "log/peers/message_encoding.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

struct Peer {
  PeerIdentity identity;
  std::shared_ptr<SharedConnection> channel;
  // Present if another stage reads the connection, and so must close it.
  std::function<void()> close_in_stage;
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
  // For other stages. Requires a connection that has not ended.
  [[nodiscard]] std::shared_ptr<SharedConnection> get_channel(ConnectionId connection) const {
    return peers_.at(connection).channel;
  }
  [[nodiscard]] std::vector<ConnectionId> collect_connections() const;

  // These ignore a connection that has ended, and end one whose queue is over the limit.
  void send(ConnectionId connection, const proto::FromReplica& message);
  void send_serialized(ConnectionId connection, std::string message);
  // Writes what was sent on transferred connections.
  void flush_messages();
  // Returns false if the connection has ended, or ends now because its queue is over the limit.
  [[nodiscard]] bool check_queue_limit(ConnectionId connection);
  // Sends a Refusal and ends the connection.
  void refuse(ConnectionId connection, const std::string& reason, bool is_revoked = false);
  [[nodiscard]] std::size_t get_queued_byte_count(ConnectionId connection);

  // Returns the connections that have ended since the last call, for whichever reason. Their state
  // is released then, so that a send never invalidates the sender's iterators.
  [[nodiscard]] std::vector<ConnectionId> take_ended_connections();

 private:
  Environment& environment_;
  std::size_t max_queue_byte_count_;
  std::map<ConnectionId, Peer> peers_;
  std::vector<std::shared_ptr<SharedConnection>> unflushed_channels_;
  std::vector<ConnectionId> ended_connections_;
};

}  // namespace nimbara::shard
