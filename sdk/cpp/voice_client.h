// A player's connection to the city's voice servers. docs/guides/voice.md is the manual.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/process.h"
#include "protocol/voice.pb.h"

namespace nimbara {

struct VoiceClientOptions {
  std::vector<std::string> server_addresses;  // At least one. The client learns of the others.
  ObjectId character{};
  std::uint64_t login_nonce = 0;  // From Client::get_login_nonce.
  // The client finishes within 100 ms once this returns true. It may be empty.
  std::function<bool()> has_session_ended{};
};

// The methods run inside those of the VoiceClient's Process, and may call all others.
class VoiceObserver {
 public:
  virtual ~VoiceObserver() = default;
  virtual void handle_voice_frame(const proto::VoiceFrame& /*frame*/) {}
  // get_server, get_failure or get_state may have changed.
  virtual void handle_voice_state() {}
};

// Stays connected, through any voice server, from its first poll until it is finished.
class VoiceClient final : public Process {
 public:
  // Throws std::runtime_error if options.server_addresses is empty.
  VoiceClient(Environment& environment, VoiceClientOptions options, VoiceObserver& observer);

  // Returns false if the frame is dropped because no server is connected or reading. Throws
  // std::runtime_error if a field exceeds its limit.
  bool send_frame(const proto::Speech& speech);
  // Replaces the characters that this player does not hear. Throws std::runtime_error above 256.
  void set_ignored(std::span<const ObjectId> characters);

  // Returns the server that has admitted this player; empty if none has.
  [[nodiscard]] std::string get_server() const { return message_count_ > 0 ? address_ : ""; }
  // Returns why the latest connection has ended; empty at first, and once a server has answered.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }
  [[nodiscard]] const proto::FromVoice::State& get_state() const { return state_; }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override;
  [[nodiscard]] bool is_finished() const override { return is_finished_; }

 private:
  [[nodiscard]] std::vector<std::string> list_untried_addresses() const;
  void dial_server();
  void send_message(proto::ToVoice message);
  void send_ignore_list();
  void drop_connection(const std::string& cause);

  Environment& environment_;
  VoiceClientOptions options_;
  VoiceObserver& observer_;
  proto::FromVoice::State state_;
  proto::FromVoice buffer_;
  std::vector<ObjectId> ignored_ids_;
  std::set<std::string> failed_addresses_;  // In the present pass over all addresses.
  std::string failure_;
  std::string address_;  // Of the present connection, or else of the latest one.
  ConnectionId connection_{};
  bool is_established_ = false;
  std::uint64_t message_count_ = 0;
  int silent_check_count_ = 0;
  Instant check_time_;
  Instant dial_time_;
  bool is_finished_ = false;
};

}  // namespace nimbara
