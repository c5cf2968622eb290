// Sends the clients to other gateways after SIGTERM or a revocation.
#pragma once

#include "gateway/worker/connection_table.h"

namespace nimbara::gateway {

// Returns why a gateway in this state accepts no connection, or null.
[[nodiscard]] const char* find_refusal(bool is_shutting_down, bool is_revoked);

class ShutdownController {
 public:
  ShutdownController(ConnectionTable& connections, std::size_t worker_count)
      : connections_(connections), worker_count_(worker_count) {}

  // Requires !has_started.
  void start_shutdown(Instant now);
  // Closes every connection. The token secret is replaced next, so the gateway would reject valid
  // tokens, which ends their sessions.
  void handle_revocation();
  // The clients may return at once.
  void close_all_connections(const char* detail);
  // Call it after each round.
  void drain_session_group(Instant now) { drain_sessions(group_size_, now); }
  void check_deadline(Instant now);

  [[nodiscard]] bool has_started() const { return state_ != State::serving; }
  [[nodiscard]] bool is_finished() const { return state_ == State::finished; }
  // Returns why the gateway accepts no connection, or null.
  [[nodiscard]] const char* find_refusal() const {
    return gateway::find_refusal(has_started(), is_revoked_);
  }

 private:
  enum class State : std::uint8_t { serving, draining, flushing, finished };

  void drain_sessions(std::size_t max_count, Instant now);
  // Closes all but the established connections.
  void close_waiting_connections(const char* detail);

  ConnectionTable& connections_;
  std::size_t worker_count_;
  State state_ = State::serving;
  Instant deadline_ = Instant::max();  // The deadline of `draining` or `flushing`.
  std::size_t group_size_ = 0;
  bool is_revoked_ = false;
};

}  // namespace nimbara::gateway
