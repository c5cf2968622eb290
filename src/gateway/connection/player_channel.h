// The sending side of a player's connection: fragmentation, flow control and closing.
#pragma once

#include <string>

#include "core/process.h"
#include "core/rate_limiter.h"
#include "gateway/balancing/round_trip_meter.h"
#include "gateway/connection/account_connections.h"
#include "protocol/client.pb.h"
#include "protocol/codec/resume_point.h"

namespace nimbara::gateway {

using CloseMessage = proto::FromGateway::Close;

class PlayerChannel {
 public:
  PlayerChannel(Environment& environment, ConnectionId connection,
                std::size_t max_queued_byte_count);

  // The channel keeps `registration` current, until it is closed.
  void set_registration(std::unique_ptr<AccountConnections::Registration> registration) {
    registration_ = std::move(registration);
  }
  void record_login(std::uint64_t login_epoch) {
    if (registration_) registration_->login_epoch = login_epoch;
  }

  void send_message(const proto::FromGateway& message);
  // Closes the connection if the client has left too much unread.
  void check_queue_limit();
  // `is_token_invalid` tells the client that a renewed token may be accepted.
  void close_connection(CloseMessage::Reason reason, const std::string& detail,
                        bool is_token_invalid = false);
  // Returns the round trip that `message` completes, if any. Call it before record_receipt.
  [[nodiscard]] std::optional<RoundTripSample> measure_round_trip(const proto::ToGateway& message,
                                                                  Instant now);
  // Records a message of the client, which reports the bytes that it has read.
  void record_receipt(std::uint64_t acknowledged_byte_count, Instant now);
  // Sends each later message on `redundant` too, which then sends nothing of its own. Returns false
  // if there is such a channel already.
  [[nodiscard]] bool start_copies(PlayerChannel& redundant);
  void stop_copies() { copy_connection_.reset(); }

  // Returns false if the copies would soon delay or throttle the originals.
  [[nodiscard]] bool can_afford_copies(Instant now) const;
  [[nodiscard]] ConnectionId get_connection() const { return connection_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool is_displaced() const { return registration_ && registration_->is_displaced; }
  [[nodiscard]] ConnectionId take_displaced_connection() {
    return registration_ ? std::exchange(registration_->displaced_connection, {}) : ConnectionId{};
  }
  // What the frames of the present session have told the client.
  [[nodiscard]] ResumePoint& get_resume_point() { return resume_point_; }
  // Returns whether too many bytes are queued or unread.
  [[nodiscard]] bool is_congested() const;
  // Returns whether the mean rate is below the downlink limit. It is never false for over 1 s.
  [[nodiscard]] bool has_bandwidth(Instant now);
  [[nodiscard]] bool has_unread_results() const {
    return acknowledged_byte_count_ < result_end_offset_;
  }
  [[nodiscard]] std::uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  [[nodiscard]] std::uint64_t get_acknowledged_byte_count() const {
    return acknowledged_byte_count_;
  }
  [[nodiscard]] Duration get_min_round_trip() const { return round_trips_.get_minimum(); }
  [[nodiscard]] Instant get_send_time() const { return send_time_; }
  [[nodiscard]] Instant get_receive_time() const { return receive_time_; }

 private:
  // The current measurement of the client's read rate.
  struct WindowPeriod {
    Instant start_time;
    std::uint64_t acknowledged_byte_count = 0;  // At start_time, as is the next.
    std::uint64_t sent_byte_count = 0;
    bool was_congested = false;
  };

  void send_fragments(const std::string& bytes);
  void send_bytes(std::string bytes);
  void resize_window(Instant now);

  Environment& environment_;
  ConnectionId connection_;
  std::optional<ConnectionId> copy_connection_;
  std::size_t max_queued_byte_count_;
  Instant send_time_;
  Instant receive_time_;
  Instant registration_time_;  // The time of the next update of registration_.
  Instant capacity_time_;      // When has_bandwidth was last true.
  RateLimiter bandwidth_;
  RoundTripMeter round_trips_;
  ResumePoint resume_point_;
  std::unique_ptr<AccountConnections::Registration> registration_;
  std::uint64_t window_byte_count_;
  WindowPeriod period_;
  std::uint64_t sent_byte_count_ = 0;
  std::uint64_t acknowledged_byte_count_ = 0;
  mutable std::uint64_t drained_byte_count_ = 0;  // sent_byte_count_ when nothing was queued.
  std::uint64_t result_end_offset_ = 0;  // sent_byte_count_ after the latest frame with results.
  std::size_t largest_queued_byte_count_ = 0;  // Upper bound on the queued part of one message.
  bool is_redundant_ = false;
  bool is_closed_ = false;
};

}  // namespace nimbara::gateway
