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
  void set_advertised_address(std::string address) { advertised_address_ = std::move(address); }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  // True once the gateway has answered the hello.
  [[nodiscard]] bool is_authenticated() const { return received_byte_count_ > 0; }
  [[nodiscard]] Instant get_dial_time() const { return dial_time_; }
  // Returns the time of the latest message, or of the dial.
  [[nodiscard]] Instant get_receive_time() const { return receive_time_; }
  // When the gateway last had an answer from the log, as far as the client knows.
  [[nodiscard]] Instant get_progress_time() const { return receive_time_ - log_silence_; }
  [[nodiscard]] Duration get_log_silence() const { return log_silence_; }
  // These three are from the latest frame or heartbeat.
  [[nodiscard]] bool is_slow() const { return is_slow_; }
  [[nodiscard]] bool is_move_advised() const { return is_move_advised_; }
  [[nodiscard]] Duration get_max_delay() const { return max_delay_; }
  // Returns the round trip of a standby's latest answer.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  // Whether a standby has yet to answer a ping.
  [[nodiscard]] bool is_ping_pending() const { return ping_time_.has_value(); }
  // The size of the largest recent message.
  [[nodiscard]] std::size_t get_peak_byte_count() const { return peak_byte_count_; }
  // Whether it has carried a welcome since it became the active connection.
  [[nodiscard]] bool has_welcome() const { return has_welcome_; }
  // In the latest frame: another gateway could not show some of its objects.
  [[nodiscard]] bool is_view_stalled() const { return is_view_stalled_; }
  // The shard that the latest message's log fields describe.
  [[nodiscard]] std::uint32_t get_shard() const { return shard_; }
  // Returns when the next ping is due, if no other message is sent.
  [[nodiscard]] Instant get_ping_time(Duration interval) const;

  void mark_connected() { is_connected_ = true; }
  // Counts silence from now on.
  void restart_timeout();
  // Drops the message unless the connection is established.
  void send_message(proto::ToGateway message);
  // With `padding_byte_count`, an active connection gets an answer too.
  void send_ping(std::uint32_t shard, std::optional<std::size_t> padding_byte_count = {});
  // Makes the connection a standby. The frames that are in transit are discarded.
  void send_deactivation();
  // Counts a message of this connection. Returns false if its copy has been read already.
  [[nodiscard]] bool accept_original(std::size_t byte_count);
  // Returns whether the next message to read starts at `byte_offset`.
  [[nodiscard]] bool is_next_message(std::uint64_t byte_offset) const {
    return byte_offset == received_byte_count_;
  }
  // Consumes fragments and discarded frames. `message` is meaningful only if the status is
  // complete.
  [[nodiscard]] ReadStatus read_message(std::string_view bytes, proto::FromGateway& message);

 private:
  Environment* environment_;
  ConnectionId id_;
  std::string address_;
  std::string advertised_address_;
  bool is_slow_ = false;
  bool is_move_advised_ = false;
  bool is_connected_ = false;
  bool has_welcome_ = false;
  bool is_view_stalled_ = false;
  Instant send_time_;
  Instant receive_time_;
  Instant dial_time_ = send_time_;
  Instant unacknowledged_time_;       // The time of the first message that is not acknowledged.
  std::optional<Instant> ping_time_;  // The time of the first ping since the latest heartbeat.
  Duration round_trip_{};
  Duration log_silence_{};
  Duration max_delay_{};
  std::size_t peak_byte_count_ = 0;
  std::uint32_t shard_ = 0;
  std::uint32_t pending_deactivation_count_ = 0;
  std::uint64_t original_byte_count_ = 0;
  std::uint64_t received_byte_count_ = 0;  // With the copies that came before their originals.
  std::uint64_t acknowledged_byte_count_ = 0;
  std::string fragments_;
};

}  // namespace nimbara::sdk
