// The links between voice servers. Each server dials every other, and sends it all frames of its
// own players. The receiver decides who hears them.
#pragma once

#include <functional>

#include "core/process.h"
#include "voice/server/delay_filter.h"
#include "voice/server/roster_client.h"

namespace nimbara::voice {

class RelaySender {
 public:
  RelaySender(Environment& environment, std::string own_address)
      : environment_(environment), own_address_(std::move(own_address)) {}

  // Both ignore a connection that is not their own.
  void handle_connect(ConnectionId connection, const PeerIdentity& peer);
  void handle_disconnect(ConnectionId connection);
  void add_frame(ObjectId speaker, const proto::Speech& speech);
  // Sends the added frames, and makes the links follow `servers`. Returns the next deadline.
  [[nodiscard]] Instant poll(const RosterClient::ServerMap& servers);
  [[nodiscard]] std::size_t count_established_links() const;

 private:
  struct Link {
    ConnectionId connection{};
    bool is_established = false;
    Instant dial_time;  // Without a connection: the time of the next attempt.
  };

  Environment& environment_;
  std::string own_address_;
  std::map<std::string, Link> links_;  // By peer address.
  proto::VoiceRelay message_;
};

// It is a Process because an Environment has one listening address, and that of the VoiceServer is
// for players. Both run on one thread.
class RelayReceiver final : public Process {
 public:
  using FrameHandler = std::function<void(ObjectId speaker, const proto::Speech&, bool is_stale)>;

  RelayReceiver(Environment& environment, const RosterClient& roster, FrameHandler handle_frame)
      : environment_(environment), roster_(roster), handle_frame_(std::move(handle_frame)) {}

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override { links_.erase(connection); }
  [[nodiscard]] Instant poll() override { return Instant::max(); }
  void request_shutdown() override { is_finished_ = true; }
  [[nodiscard]] bool is_finished() const override { return is_finished_; }

 private:
  struct Link {
    std::string credential_name;
    DelayFilter delays;
  };

  Environment& environment_;
  const RosterClient& roster_;
  FrameHandler handle_frame_;
  std::map<ConnectionId, Link> links_;
  proto::VoiceRelay message_;
  bool is_finished_ = false;
};

}  // namespace nimbara::voice
