#include "gateway/worker/shutdown_controller.h"

#include "core/check.h"

namespace nimbara::gateway {
namespace {

// A shutdown closes a group of sessions after each round. If all switched at once, their first
// frames would take the other gateways several slots, and the clients would miss those steps.
constexpr std::size_t min_group_size = 32;  // Over all workers.
constexpr std::size_t max_group_count = 16;
constexpr Duration drain_timeout = 1s;
constexpr Duration flush_duration = 100ms;  // Lets the close messages reach the clients.

}  // namespace

void ShutdownController::start_shutdown(Instant now) {
  NIMBARA_CHECK(!has_started(), "a shutdown started in state {}", to_number(state_));
  state_ = State::draining;
  deadline_ = now + drain_timeout;
  const std::size_t session_count = connections_.count_connections(ConnectionState::established);
  group_size_ = std::max(min_group_size / worker_count_, session_count / max_group_count + 1);
  close_waiting_connections(find_refusal());
  drain_session_group(now);
}

void ShutdownController::handle_revocation() {
  if (std::exchange(is_revoked_, true)) return;
  close_all_connections(find_refusal());
}

void ShutdownController::close_all_connections(const char* detail) {
  close_waiting_connections(detail);
  connections_.visit_connections(ConnectionState::established, [&](PlayerConnection& connection) {
    connection.get_channel().close_connection(CloseMessage::REASON_UNAVAILABLE, detail);
  });
}

void ShutdownController::check_deadline(Instant now) {
  if (now < deadline_) return;
  if (state_ == State::draining) return drain_sessions(SIZE_MAX, now);
  state_ = State::finished;
}

const char* find_refusal(bool is_shutting_down, bool is_revoked) {
  if (is_shutting_down) return "the gateway is shutting down";
  return is_revoked ? "the gateway's credential is revoked" : nullptr;
}

void ShutdownController::drain_sessions(std::size_t max_count, Instant now) {
  if (state_ != State::draining) return;
  std::size_t open_count = 0;
  connections_.visit_connections(ConnectionState::established, [&](PlayerConnection& connection) {
    if (open_count++ >= max_count) return;
    connection.get_channel().close_connection(CloseMessage::REASON_UNAVAILABLE, find_refusal());
  });
  if (open_count > max_count) return;
  state_ = State::flushing;
  deadline_ = now + flush_duration;
}

void ShutdownController::close_waiting_connections(const char* detail) {
  using enum ConnectionState;
  for (const ConnectionState state : {inactive, joining, joined}) {
    connections_.visit_connections(state, [&](PlayerConnection& connection) {
      connection.get_channel().close_connection(CloseMessage::REASON_UNAVAILABLE, detail);
    });
  }
}

}  // namespace nimbara::gateway
