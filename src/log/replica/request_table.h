// For each type of ToReplica: the roles that may send it, and its handler.
#pragma once

#include <optional>
#include <string>

#include "log/peers/peer_table.h"
#include "log/peers/request.h"

namespace nimbara::shard {

class LeaderService;

// The requests whose handlers exist on every replica.
class ReplicaHandlers {
 public:
  virtual ~ReplicaHandlers() = default;
  virtual void handle_hello(const Request& request) = 0;
  virtual void handle_status_request(const Request& request) = 0;
  virtual void handle_stream_request(const Request& request) = 0;
  virtual void handle_removal_request(const Request& request) = 0;
  virtual void handle_subscribe(const Request& request) = 0;
  virtual void handle_locate_request(const Request& request) = 0;
  virtual void handle_trail_request(const Request& request) = 0;
  virtual void handle_chunk_request(const Request& request) = 0;
  virtual void handle_presence_reply(const Request& request) = 0;
  virtual void handle_probe_request(const Request& request) = 0;
  virtual void handle_shard_message(const Request& request) = 0;
};

enum class MessageClass : std::uint8_t {
  queued,     // It waits in the RequestQueue.
  immediate,  // Commits or failure detection depend on it, so it overtakes the queued ones.
  barrier,    // It is served at once, after the queued ones of its connection.
};

// Reads only the tags of `bytes`, which may be malformed.
[[nodiscard]] MessageClass classify_message(const Peer& peer, std::string_view bytes);

// Parses `bytes` into `message`. Returns why the connection of `peer` must end, if it must.
[[nodiscard]] std::optional<std::string> parse_request(const Peer& peer, std::string_view bytes,
                                                       proto::ToReplica& message);

// Calls the handler of a parsed request. If `leader` is null, the leader's requests are dropped:
// their senders repeat them to the next leader.
void dispatch_request(const Request& request, ReplicaHandlers& replica, LeaderService* leader);

}  // namespace nimbara::shard
