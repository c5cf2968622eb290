// The durations of the log role that decide a step's latency or a failover's length.
#pragma once

#include <string_view>

#include "core/time.h"

namespace nimbara::shard {

// Set only the first two members; the others follow from them.
struct LogTiming {
  Duration step = 50ms;
  Duration max_round_trip = 100ms;  // Between two healthy servers.

  // How long a step's batches wait for each other. No player waits for the early batches
  // (journal/leader-cost.md).
  Duration batch_collection = step / 50;
  Duration early_batch_collection = step / 25;
  // From this long before a step, plus the owner's round trip, moves are relayed at once.
  Duration move_margin = 2ms;

  // A replica that has not polled for busy_notice_delay sends busy notices on its Raft links.
  Duration busy_notice_delay = 120ms;
  Duration busy_notice_interval = 50ms;
  // A call of any stage that lasts longer counts as hung.
  Duration busy_timeout = 3s;
  Duration stage_check_interval = 50ms;
  // A stage that leaves a ping unanswered counts as hung after this long without CPU time.
  Duration blocked_stage_timeout = 5 * stage_check_interval;

  // A leader without contact to any gateway, or to any node, for this long starts a probe round.
  Duration peer_absence_timeout = 500ms;
  Duration peer_check_interval = 50ms;
  Duration probe_round_interval = 1s;
  Duration follower_probe_timeout = 3 * max_round_trip;  // For TCP, TLS and the PeerHello.
  // Longer, so that the leader gets the followers' replies, and a slow shard favours the leader.
  Duration leader_probe_timeout = follower_probe_timeout + 2 * max_round_trip;
  // For the round after one in which a gateway or node replied after follower_probe_timeout.
  Duration extended_follower_probe_timeout = 4 * follower_probe_timeout;
  // A leader without gateways or nodes also waits for a distant follower.
  Duration extended_leader_probe_timeout = extended_follower_probe_timeout + 3 * max_round_trip;

  // Voters compare their delays at this interval, by reports up to voter_report_timeout old.
  Duration comparison_interval = 100ms;
  Duration voter_report_timeout = 4 * comparison_interval + max_round_trip;
  // How long probes repeat a transfer, and the least time for which the status shows it.
  Duration transfer_announcement = 3s;
  // If a voter became starved together with the leader, its tail still averages earlier samples.
  Duration full_tail_duration = 2s;
  // A leader that is slow this soon after a slow predecessor was slow from its start.
  Duration slow_series_gap = 2 * full_tail_duration + 1s;
  Duration distance_request_interval = 500ms;
  // A voter counts as farther from the gateways and nodes than another once that has lasted so
  // long.
  Duration distance_onset = 6 * distance_request_interval;

  // The clock slows if a gateway is this far behind the feed, and each other one has lagged within
  // gateway_lag_memory.
  Duration max_gateway_lag = 600ms;
  Duration gateway_lag_memory = 1'500ms;

  // Returns the violated constraint, or an empty string.
  [[nodiscard]] constexpr std::string_view find_error() const {
    constexpr Duration max_stall = 5s;
    // The transfer, the first commit, the peers' attachments and the next step.
    const Duration leader_change = 6 * max_round_trip + step;
    if (move_margin + batch_collection >= step) {
      return "move_margin and batch_collection must be shorter than step";
    }
    if (peer_absence_timeout <= 2 * max_round_trip) {
      return "peer_absence_timeout must exceed twice max_round_trip";
    }
    if (busy_timeout + stage_check_interval + leader_change > max_stall) {
      return "busy_timeout and a leader change must fit 5 s";
    }
    if (peer_absence_timeout + peer_check_interval + extended_leader_probe_timeout + leader_change >
        max_stall) {
      return "peer_absence_timeout, one probe round and a leader change must fit 5 s";
    }
    if (slow_series_gap <= full_tail_duration + leader_change) {
      return "slow_series_gap must exceed a leader change and full_tail_duration";
    }
    return {};
  }
};

// For the members that don't depend on `step`.
inline constexpr LogTiming log_timing;

// At both ends of the range of tick_hz.
static_assert(LogTiming{.step = 5ms}.find_error().empty());
static_assert(LogTiming{.step = 1s}.find_error().empty());

}  // namespace nimbara::shard
