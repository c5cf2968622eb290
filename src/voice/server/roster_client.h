// A voice server's links to every shard, through which it gets the roster and the other servers.
#pragma once

#include "log_client/shard_link_pool.h"
#include "voice/server/roster.h"

namespace nimbara::voice {

class RosterClient {
 public:
  struct Server {
    proto::VoiceServerReport report;
    Instant expiry_time;
  };
  using ServerMap = std::map<std::string, Server>;  // By peer address; this server is among them.

  // `replica_addresses` are those of shard 0.
  RosterClient(Environment& environment, const std::vector<std::string>& replica_addresses);

  // These three ignore a connection that is not their own.
  void handle_connect(ConnectionId connection, const PeerIdentity& peer) {
    links_.handle_connect(connection, peer);
  }
  void handle_message(ConnectionId connection, std::string_view bytes);
  void handle_disconnect(ConnectionId connection) { links_.handle_disconnect(connection); }
  // Members are requested only while this server has a connection or another has a player.
  [[nodiscard]] Instant poll(const proto::VoiceServerReport& report, bool has_connections);

  [[nodiscard]] const Roster& get_roster() const { return roster_; }
  [[nodiscard]] const ServerMap& get_servers() const { return servers_; }
  // Returns a shard whose leader has not answered within roster_lifetime, if there is one.
  [[nodiscard]] std::optional<ShardId> find_silent_shard() const;

 private:
  struct Link : ShardLink {
    using ShardLink::ShardLink;

    bool is_waiting = false;  // For the reply to the request of request_time.
    Instant request_time;
    std::uint64_t known_version = 0;
  };

  void handle_reply(Link& link, const proto::RosterReply& reply, Instant now);

  Environment& environment_;
  ShardLinkPool<Link> links_;
  Roster roster_;
  ServerMap servers_;
};

}  // namespace nimbara::voice
