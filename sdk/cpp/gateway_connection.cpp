#include "gateway_connection.h"

#include <algorithm>
#include <utility>

namespace nimbara::sdk {
namespace {

// A quarter of the bytes that a gateway leaves unacknowledged by default.
constexpr std::uint64_t max_unacknowledged_byte_count = 16'384;
constexpr std::size_t max_reassembled_byte_count = std::size_t{256} << 20U;
constexpr std::size_t peak_memory_message_count = 32;

}  // namespace

GatewayConnection::GatewayConnection(Environment& environment, const std::string& address)
    : environment_(&environment),
      id_(environment.dial(address)),
      address_(address),
      advertised_address_(address),
      send_time_(environment.get_time()),
      receive_time_(send_time_) {}

Instant GatewayConnection::get_ping_time(Duration interval) const {
  if (!is_connected_) return Instant::max();
  const bool is_acknowledgement_due =
      received_byte_count_ - acknowledged_byte_count_ >= max_unacknowledged_byte_count;
  return is_acknowledgement_due ? send_time_ : send_time_ + interval;
}

void GatewayConnection::restart_timeout() {
  receive_time_ = environment_->get_time();
  log_silence_ = {};
}

void GatewayConnection::send_message(proto::ToGateway message) {
  if (!is_connected_) return;
  send_time_ = environment_->get_time();
  if (std::exchange(acknowledged_byte_count_, received_byte_count_) < received_byte_count_) {
    message.set_acknowledgement_delay_ms(
        static_cast<std::uint32_t>((send_time_ - unacknowledged_time_) / 1ms));
  }
  message.set_received_byte_count(received_byte_count_);
  environment_->send(id_, message.SerializeAsString());
}

void GatewayConnection::send_ping(std::uint32_t shard,
                                  std::optional<std::size_t> padding_byte_count) {
  proto::ToGateway message;
  message.mutable_ping()->set_shard(shard);
  if (padding_byte_count) {
    message.mutable_ping()->set_padding_byte_count(static_cast<std::uint32_t>(*padding_byte_count));
  }
  if (!ping_time_ && is_connected_) ping_time_ = environment_->get_time();
  send_message(std::move(message));
}

void GatewayConnection::send_deactivation() {
  has_welcome_ = is_slow_ = is_move_advised_ = false;
  ping_time_.reset();
  // A connection that is still dialling was never activated, and no answer would come.
  if (!is_connected_) return;
  ++pending_deactivation_count_;
  proto::ToGateway message;
  message.mutable_deactivate();
  send_message(std::move(message));
}

bool GatewayConnection::accept_original(std::size_t byte_count) {
  return is_next_message(std::exchange(original_byte_count_, original_byte_count_ + byte_count));
}

GatewayConnection::ReadStatus GatewayConnection::read_message(std::string_view bytes,
                                                              proto::FromGateway& message) {
  receive_time_ = environment_->get_time();
  if (received_byte_count_ == acknowledged_byte_count_) unacknowledged_time_ = receive_time_;
  received_byte_count_ += bytes.size();
  peak_byte_count_ =
      std::max(bytes.size(), peak_byte_count_ - peak_byte_count_ / peak_memory_message_count);
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return ReadStatus::malformed;
  }
  if (message.has_fragment()) {
    fragments_ += message.fragment().part();
    if (fragments_.size() > max_reassembled_byte_count) return ReadStatus::malformed;
    if (!message.fragment().is_last()) return ReadStatus::consumed;
    if (!message.ParseFromString(std::exchange(fragments_, {}))) return ReadStatus::malformed;
  }
  if (pending_deactivation_count_ > 0 && !message.has_close()) {
    pending_deactivation_count_ -= message.has_deactivated() ? 1 : 0;
    return ReadStatus::consumed;
  }
  const auto read_status = [this](const auto& status) {
    log_silence_ = std::chrono::milliseconds(status.log_silence_ms());
    shard_ = status.shard();
    is_slow_ = status.is_slow();
    is_move_advised_ = status.is_move_advised();
    max_delay_ = std::chrono::milliseconds(status.max_delay_ms());
  };
  if (message.has_frame()) {
    read_status(message.frame());
    has_welcome_ |= message.frame().has_welcome();
    is_view_stalled_ = message.frame().is_view_stalled();
  } else if (message.has_heartbeat()) {
    read_status(message.heartbeat());
    round_trip_ = receive_time_ - std::exchange(ping_time_, std::nullopt).value_or(send_time_);
  }
  return ReadStatus::complete;
}

}  // namespace nimbara::sdk
