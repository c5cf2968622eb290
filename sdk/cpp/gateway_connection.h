// One connection to a gateway: its messages, acknowledgements and liveness.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/process.h"
#include "protocol/client.pb.h"

namespace nimbara::sdk {

class GatewayConnection {
 public:
  enum class ReadStatus : std::uint8_t { complete, consumed, malformed };

  // Dials `address`.
  GatewayConnection(Environment& environment, const std::string& address);

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] const std::string& get_address() const { return address_; }
  // The dialled address, until the gateway names the one that it advertises.
  [[nodiscard]] const std::string& get_advertised_address() const { return advertised_address_; }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  // True once the gateway has answered the hello.
  [[nodiscard]] bool is_authenticated() const { return received_byte_count_ > 0; }
  // Of the latest message, or of the dial.
  [[nodiscard]] Instant get_receive_time() const { return receive_time_; }
  // When the gateway last had an answer from the log, as far as the client knows.
  [[nodiscard]] Instant get_progress_time() const { return receive_time_ - log_silence_; }
  // The gateway's active connections, from its latest message.
  [[nodiscard]] std::uint32_t get_session_count() const { return session_count_; }
  [[nodiscard]] bool is_slow() const { return is_slow_; }
  // The shard that the latest message's log fields describe.
  [[nodiscard]] std::uint32_t get_shard() const { return shard_; }
  // Returns when the next ping is due, if no other message is sent.
  [[nodiscard]] Instant get_ping_time(Duration interval) const;

  void mark_connected() { is_connected_ = true; }
  // Counts silence from now on.
  void restart_timeout();
  // Drops the message unless the connection is established.
  void send_message(proto::ToGateway message);
  void send_ping(std::uint32_t shard);
  // Makes the connection a standby. The frames that are in transit are discarded.
  void send_deactivation();
  // Consumes fragments and discarded frames. `message` is meaningful only if the status is
  // complete.
  [[nodiscard]] ReadStatus read_message(std::string_view bytes, proto::FromGateway& message);

 private:
  Environment* environment_;
  ConnectionId id_;
  std::string address_;
  std::string advertised_address_;
  bool is_slow_ = false;
  bool is_connected_ = false;
  Instant send_time_;
  Instant receive_time_;
  Duration log_silence_{};
  std::uint32_t session_count_ = 0;
  std::uint32_t shard_ = 0;
  std::uint32_t pending_deactivation_count_ = 0;
  std::uint64_t received_byte_count_ = 0;
  std::uint64_t acknowledged_byte_count_ = 0;
  std::string fragments_;
};

}  // namespace nimbara::sdk
