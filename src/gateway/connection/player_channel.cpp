#include "gateway/connection/player_channel.h"

#include <fmt/core.h>

namespace nimbara::gateway {
namespace {

// Far below the message size limit, so that a client on a slow link sees steady progress.
constexpr std::size_t fragment_byte_count = 8'192;
// With the burst and one frame of overdraft, the mean over 5 s stays below 250 kB/s.
constexpr double downlink_bytes_per_second = 200'000;
// Holds the first frame of a large crowd, so that a gateway switch postpones no outer tier.
constexpr double downlink_burst_byte_count = 180'000;
// The limiter then forgets its debt, which has no bound: a frame is sent whole.
constexpr Duration max_throttling_duration = 1s;
// Results and heartbeats ignore congestion. A client that leaves this much more unread, besides its
// largest message, is closed.
constexpr std::size_t max_excess_byte_count = std::size_t{4} << 20U;
// The window of unacknowledged bytes holds what a slow client reads in this period. Its minimum
// exceeds the 16 kB after which a client must acknowledge.
constexpr Duration window_period = 1s;
constexpr std::uint64_t min_window_byte_count = 20'000;
// While a client lacks bytes from before the period, its link is the limit, and not its
// acknowledgements. Its window then halves down to this size.
constexpr std::uint64_t min_slow_window_byte_count = 4'000;
constexpr Duration registration_interval = 500ms;  // Each update is a cache miss.

}  // namespace

PlayerChannel::PlayerChannel(Environment& environment, ConnectionId connection,
                             std::size_t max_queued_byte_count)
    : environment_(environment),
      connection_(connection),
      max_queued_byte_count_(max_queued_byte_count),
      send_time_(environment.get_time()),
      receive_time_(send_time_),
      capacity_time_(send_time_),
      bandwidth_(downlink_bytes_per_second, downlink_burst_byte_count, send_time_),
      window_byte_count_(max_queued_byte_count),
      period_{send_time_} {}

void PlayerChannel::send_message(const proto::FromGateway& message) {
  if (is_closed_) return;
  // The transport inserts its header in place.
  constexpr std::size_t max_header_byte_count = 14;
  const std::size_t byte_count = message.ByteSizeLong();
  std::string bytes;
  bytes.reserve(byte_count + max_header_byte_count);
  bytes.resize(byte_count);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(bytes.data()));
  if (bytes.size() <= fragment_byte_count) {
    send_bytes(std::move(bytes));
  } else {
    send_fragments(bytes);
  }
  if (message.has_frame()) resume_point_.record_frame(message.frame());
  if (!message.frame().results().empty()) result_end_offset_ = sent_byte_count_;
}

void PlayerChannel::send_fragments(const std::string& bytes) {
  largest_queued_byte_count_ = std::max(largest_queued_byte_count_, bytes.size());
  proto::FromGateway envelope;
  for (std::size_t offset = 0; offset < bytes.size(); offset += fragment_byte_count) {
    envelope.mutable_fragment()->mutable_part()->assign(bytes, offset, fragment_byte_count);
    envelope.mutable_fragment()->set_is_last(offset + fragment_byte_count >= bytes.size());
    send_bytes(envelope.SerializeAsString());
  }
}

void PlayerChannel::check_queue_limit() {
  const std::size_t queued_byte_count = environment_.get_queued_byte_count(connection_);
  largest_queued_byte_count_ = std::min(largest_queued_byte_count_, queued_byte_count);
  if (queued_byte_count - largest_queued_byte_count_ <=
      max_queued_byte_count_ + max_excess_byte_count) {
    return;
  }
  close_connection(CloseMessage::REASON_UNAVAILABLE,
                   fmt::format("the client has left {} bytes unread", queued_byte_count));
}

void PlayerChannel::close_connection(CloseMessage::Reason reason, const std::string& detail,
                                     bool is_token_invalid) {
  if (is_closed_) return;
  proto::FromGateway message;
  message.mutable_close()->set_reason(reason);
  message.mutable_close()->set_detail(detail);
  message.mutable_close()->set_is_final(reason == CloseMessage::REASON_TOKEN_REJECTED &&
                                        !is_token_invalid);
  if (!is_redundant_) send_bytes(message.SerializeAsString());
  environment_.close(connection_);
  is_closed_ = true;
  registration_.reset();
}

std::optional<RoundTripSample> PlayerChannel::measure_round_trip(const proto::ToGateway& message,
                                                                 Instant now) {
  if (!message.has_acknowledgement_delay_ms() ||
      message.received_byte_count() <= acknowledged_byte_count_) {
    return std::nullopt;
  }
  return round_trips_.record_acknowledgement(
      acknowledged_byte_count_, std::chrono::milliseconds(message.acknowledgement_delay_ms()), now);
}

void PlayerChannel::record_receipt(std::uint64_t acknowledged_byte_count, Instant now) {
  receive_time_ = now;
  if (now >= registration_time_ && registration_) {
    registration_time_ = now + registration_interval;
    registration_->receive_time = now;
  }
  period_.was_congested = period_.was_congested || is_congested();
  acknowledged_byte_count_ =
      std::clamp(acknowledged_byte_count, acknowledged_byte_count_, sent_byte_count_);
  const std::uint64_t read_byte_count = acknowledged_byte_count_ - period_.acknowledged_byte_count;
  window_byte_count_ =
      std::max(window_byte_count_,
               std::min({2 * read_byte_count, min_window_byte_count, max_queued_byte_count_}));
  if (now - period_.start_time >= window_period) resize_window(now);
}

bool PlayerChannel::start_copies(PlayerChannel& redundant) {
  if (copy_connection_) return false;
  proto::FromGateway message;
  message.mutable_redundancy_start()->set_byte_offset(sent_byte_count_);
  redundant.send_message(message);
  redundant.is_redundant_ = true;
  copy_connection_ = redundant.connection_;
  return true;
}

bool PlayerChannel::can_afford_copies(Instant now) const {
  RateLimiter reserve = bandwidth_;
  reserve.consume_units(downlink_burst_byte_count / 2);
  return reserve.has_capacity(now) && !is_congested() &&
         (!copy_connection_ ||
          environment_.get_queued_byte_count(*copy_connection_) <= max_queued_byte_count_);
}

bool PlayerChannel::has_bandwidth(Instant now) {
  if (!bandwidth_.has_capacity(now)) {
    if (now - capacity_time_ < max_throttling_duration) return false;
    bandwidth_ = {downlink_bytes_per_second, downlink_burst_byte_count, now};
  }
  capacity_time_ = now;
  return true;
}

void PlayerChannel::resize_window(Instant now) {
  const std::uint64_t read_byte_count = acknowledged_byte_count_ - period_.acknowledged_byte_count;
  const bool is_behind = acknowledged_byte_count_ < period_.sent_byte_count;
  const std::uint64_t byte_count =
      period_.was_congested || is_behind ? read_byte_count : 2 * window_byte_count_;
  const std::uint64_t minimum =
      is_behind
          ? std::clamp(window_byte_count_ / 2, min_slow_window_byte_count, min_window_byte_count)
          : min_window_byte_count;
  window_byte_count_ =
      std::min<std::uint64_t>(std::max(byte_count, minimum), max_queued_byte_count_);
  period_ = {now, acknowledged_byte_count_, sent_byte_count_};
}

bool PlayerChannel::is_congested() const {
  if (sent_byte_count_ - acknowledged_byte_count_ > window_byte_count_) return true;
  // The divisor allows for the overhead of WebSocket and TLS in the queue.
  if (sent_byte_count_ - drained_byte_count_ < max_queued_byte_count_ / 4) return false;
  const std::size_t queued_byte_count = environment_.get_queued_byte_count(connection_);
  if (queued_byte_count == 0) drained_byte_count_ = sent_byte_count_;
  return queued_byte_count > max_queued_byte_count_;
}

void PlayerChannel::send_bytes(std::string bytes) {
  send_time_ = environment_.get_time();
  round_trips_.record_message(sent_byte_count_, send_time_);
  sent_byte_count_ += bytes.size();
  bandwidth_.consume_units(static_cast<double>(bytes.size()));
  if (copy_connection_) {
    bandwidth_.consume_units(static_cast<double>(bytes.size()));
    environment_.send(*copy_connection_, bytes);
  }
  environment_.send(connection_, std::move(bytes));
}

}  // namespace nimbara::gateway
