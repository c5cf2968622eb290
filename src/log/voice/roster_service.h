// Answers the requests of voice servers, and lists those servers. It is soft state of a leader.
#pragma once

#include <map>
#include <optional>

#include "log/peers/peer_table.h"
#include "log/voice/roster_scanner.h"

namespace nimbara::shard {

class RosterService {
 public:
  RosterService(Environment& environment, const Authority& authority, PeerTable& peers)
      : environment_(environment), authority_(authority), peers_(peers), scanner_(authority) {}

  // `bytes` is a serialized RosterRequest.
  void handle_request(ConnectionId connection, const std::string& bytes);
  void handle_disconnect(ConnectionId connection) { servers_.erase(connection); }
  [[nodiscard]] Instant poll(Instant now);
  void describe_servers(proto::Status& status) const;

 private:
  struct Server {
    proto::VoiceServerReport report;
    Instant request_time;
    std::optional<std::uint64_t> known_version;  // Present while the request waits for a scan.
  };

  [[nodiscard]] std::vector<const proto::VoiceServerReport*> list_reports() const;
  void send_reply(ConnectionId connection, proto::RosterReply reply);

  Environment& environment_;
  const Authority& authority_;
  PeerTable& peers_;
  RosterScanner scanner_;
  std::map<ConnectionId, Server> servers_;
  Instant next_scan_time_;
};

}  // namespace nimbara::shard
