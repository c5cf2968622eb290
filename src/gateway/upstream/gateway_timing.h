// The durations of a gateway that depend on the step, on each other or on the client protocol.
#pragma once

#include <algorithm>
#include <string_view>

#include "core/time.h"
#include "game/transaction/constants.h"

namespace nimbara::gateway {

// Set only `step`; the other members follow from it.
struct GatewayTiming {
  Duration step = 50ms;

  // The latest move is repeated like a heartbeat, because its owner times it out. A move needs up
  // to a step and a commit to show its effect.
  Duration input_resend_interval = std::clamp<Duration>(2 * step, 100ms, 500ms);
  // Each input causes a check too, so a client that moves in every step needs no other.
  Duration resend_check_interval = input_resend_interval * 3 / 5;

  static constexpr Duration timer_interval = 20ms;
  // Between the checks of limits, the advice and the reports of each worker.
  static constexpr Duration report_interval = 250ms;

  static constexpr Duration heartbeat_interval = 100ms;
  // Nothing is sent to the log for a client that has been silent for longer: it may have left.
  static constexpr Duration liveness_timeout = 2s;
  static constexpr Duration idle_timeout = 30s;
  static constexpr Duration keep_alive_interval = 5s;
  // A logout is repeated for this long. By then, the node's input timeout has ended the login.
  static constexpr Duration logout_timeout = 60s;

  // A probe joins a message with inputs after the first interval, or goes alone after the second.
  static constexpr Duration min_probe_interval = 40ms;
  static constexpr Duration max_probe_interval = 55ms;
  // A shard that leaves the probes unanswered counts as silent, then as stalled, and is then
  // redialled.
  static constexpr Duration max_stable_silence = 300ms;
  static constexpr Duration stall_timeout = 1s;
  static constexpr Duration redial_timeout = 2 * stall_timeout;

  // Workers get a new state at least this often. A healthy feed's rounds are more frequent.
  static constexpr Duration max_publication_interval = 70ms;
  // A worker that has not polled for this long gets no connections, and then makes the gateway
  // unready.
  static constexpr Duration max_accepting_worker_silence = 10 * timer_interval;
  static constexpr Duration max_healthy_worker_silence = 2s;

  // Returns the violated constraint, or an empty string.
  [[nodiscard]] constexpr std::string_view find_error() const {
    // Both are those of docs/reference/protocol.md.
    constexpr Duration client_suspicion_timeout = 260ms;
    constexpr Duration client_ping_interval = 500ms;
    if (2 * (input_resend_interval + resend_check_interval + timer_interval) >
        step * game::move_timeout_step_count) {
      return "input_resend_interval must repeat a move twice before its owner times it out";
    }
    if (2 * (heartbeat_interval + timer_interval) > client_suspicion_timeout)
      return "heartbeat_interval must allow one late heartbeat without a client's suspicion";
    if (liveness_timeout < 2 * client_ping_interval || idle_timeout <= liveness_timeout)
      return "liveness_timeout must span two pings, and end before idle_timeout";
    if (keep_alive_interval + idle_timeout >= game::input_timeout)
      return "a login must outlast keep_alive_interval and idle_timeout";
    if (logout_timeout <= game::input_timeout)
      return "logout_timeout must exceed the input timeout";
    if (2 * (max_probe_interval + timer_interval) > max_stable_silence ||
        max_stable_silence >= stall_timeout)
      return "max_stable_silence must span two probes, and end before stall_timeout";
    return {};
  }
};

// The constraints hold for every tick_hz.
static_assert([] {
  for (int tick_hz = 1; tick_hz <= 200; ++tick_hz) {
    if (!GatewayTiming{Duration{1s} / tick_hz}.find_error().empty()) return false;
  }
  return true;
}());

}  // namespace nimbara::gateway
