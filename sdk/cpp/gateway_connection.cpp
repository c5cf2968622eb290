#include "gateway_connection.h"

#include <utility>

namespace nimbara::sdk {
namespace {

// A quarter of the bytes that a gateway leaves unacknowledged by default.
constexpr std::uint64_t max_unacknowledged_byte_count = 16'384;
constexpr std::size_t max_reassembled_byte_count = std::size_t{256} << 20U;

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
  acknowledged_byte_count_ = received_byte_count_;
  send_time_ = environment_->get_time();
  message.set_received_byte_count(received_byte_count_);
  environment_->send(id_, message.SerializeAsString());
}

void GatewayConnection::send_ping(std::uint32_t shard) {
  proto::ToGateway message;
  message.mutable_ping()->set_shard(shard);
  send_message(std::move(message));
}

void GatewayConnection::send_deactivation() {
  // A connection that is still dialling was never activated, and no answer would come.
  if (!is_connected_) return;
  ++pending_deactivation_count_;
  proto::ToGateway message;
  message.mutable_deactivate();
  send_message(std::move(message));
}

GatewayConnection::ReadStatus GatewayConnection::read_message(std::string_view bytes,
                                                              proto::FromGateway& message) {
  received_byte_count_ += bytes.size();
  receive_time_ = environment_->get_time();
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
    session_count_ = status.session_count();
    log_silence_ = std::chrono::milliseconds(status.log_silence_ms());
    shard_ = status.shard();
    is_slow_ = status.is_slow();
  };
  if (message.has_advice()) advertised_address_ = message.advice().sender_address();
  if (message.has_frame()) read_status(message.frame());
  if (message.has_heartbeat()) read_status(message.heartbeat());
  return ReadStatus::complete;
}

}  // namespace nimbara::sdk
