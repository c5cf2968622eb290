// The connections of a replica to simulation nodes, gateways and administrators' tools.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "core/process.h"
#include "log/peers/feed_snapshot.h"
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
  // `poll` sends it as partial updates while the peer reads. Later messages wait for its end.
  void send_snapshot(ConnectionId connection, FeedSnapshot snapshot);
  [[nodiscard]] Instant poll();
  // Sends a Refusal and ends the connection.
  void refuse(ConnectionId connection, const std::string& reason, bool is_revoked = false);
  [[nodiscard]] std::size_t get_queued_byte_count(ConnectionId connection);

  // Returns the connections that have ended since the last call, for whichever reason. Their state
  // is released then, so that a send never invalidates the sender's iterators.
  [[nodiscard]] std::vector<ConnectionId> take_ended_connections();

 private:
  struct Backlog {
    std::deque<std::variant<std::string, FeedSnapshot>> entries;
    std::size_t byte_count = 0;
  };

  // Returns false if the connection has ended, or ends now because its queue is over the limit.
  [[nodiscard]] bool check_queue_limit(ConnectionId connection);
  void send_backlog(ConnectionId connection, Backlog& backlog);

  Environment& environment_;
  std::size_t max_queue_byte_count_;
  std::map<ConnectionId, Peer> peers_;
  std::map<ConnectionId, Backlog> backlogs_;  // Never empty.
  std::vector<ConnectionId> ended_connections_;
};

}  // namespace nimbara::shard
