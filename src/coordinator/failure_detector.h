// Decides when a simulation node's session has failed. Its verdicts affect liveness only.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "authority/apply/authority.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/timeout_series.h"
#include "coordinator/windowed_maximum.h"
#include "core/starvation_detector.h"
#include "protocol/peer.pb.h"

namespace nimbara::coordinator {

// The longest interval at which FailureDetector::check_timeouts must be called.
inline constexpr Duration detection_interval = 25ms;

[[nodiscard]] Duration get_step_duration(const ShardMetadata& metadata);

// Instants are on the detector's clock, which stops while the leader does not run.
struct SessionHealth {
  std::optional<proto::Heartbeat> heartbeat;  // The latest.
  std::optional<proto::Takeover::Reason> failure;
  Instant start_time;
  std::optional<proto::BusyNotice::Activity> activity;  // The latest, since `heartbeat`.
  Instant last_heartbeat_time;                          // Or that of the latest activity.
  Instant last_poll_time;  // The node's stepping thread was last known to be between calls.
  Instant last_progress_time;
  Instant receive_start_time;  // The start of the activities for which its link is at fault.
  std::optional<Instant> slow_grant_start_time;  // Set while its grants wait for a slow link.
  std::size_t unapplied_record_count = 0;
  WindowedMaximum heartbeat_gap{15s};
  WindowedMaximum recent_stall{1s};  // By how much a heartbeat gap exceeded the interval.
  WindowedMaximum negated_round_trip{5s};
  StarvationDetector starvation;
  bool follows_starvation = false;  // Its node lost the previous session because it was starved.
  bool is_inherited = false;        // From an earlier leader.

  [[nodiscard]] bool is_ready() const { return heartbeat && !heartbeat->is_loading(); }
  [[nodiscard]] bool is_draining() const { return heartbeat && heartbeat->is_draining(); }
  [[nodiscard]] Duration get_longest_gap() const {
    return heartbeat_gap.get_maximum().value_or(Duration{});
  }
  // The recent minimum, which excludes scheduling delay.
  [[nodiscard]] Duration get_round_trip() const {
    return -negated_round_trip.get_maximum().value_or(Duration{});
  }
};

class FailureDetector {
 public:
  FailureDetector(const CoordinatorOptions& options, Instant now);

  // Starts to track new open sessions, and forgets closed ones.
  void update_sessions(const ShardMetadata& metadata);
  // These ignore a session that is not tracked.
  void handle_heartbeat(SessionId session, const proto::Heartbeat& heartbeat);
  // An activity replaces a heartbeat, but the progress timeout still applies.
  void handle_activity(SessionId session, proto::BusyNotice::Activity activity,
                       Duration cpu_wait = {});
  // `remaining_times` has the sessions whose grants now wait for a slow link, with the estimated
  // time for the unsent part.
  void set_slow_receivers(const std::map<SessionId, Duration>& remaining_times,
                          const ShardMetadata& metadata);
  // Returns whether grants have recently waited for the link of the open session's node.
  [[nodiscard]] bool has_slow_link(SessionId session, const ShardMetadata& metadata) const {
    return slow_link_times_.contains(metadata.sessions.at(session).node_name());
  }
  void handle_disconnect(SessionId session);
  void handle_record_proposed(SessionId session);
  void handle_record_applied(SessionId session);

  // Call it after each batch of messages. Their heartbeats count as received at `now`.
  void advance_time(Instant now);
  // Sets SessionHealth::failure of the sessions whose timeout has expired. Returns the time until
  // the next call.
  [[nodiscard]] Duration check_timeouts(const ShardMetadata& metadata);
  // The same for starved sessions that have work which another node could take.
  void check_starvation(const ShardMetadata& metadata,
                        const std::function<bool(SessionId)>& has_work);

  [[nodiscard]] const std::map<SessionId, SessionHealth>& get_sessions() const { return sessions_; }
  // Returns a value for Takeover.silence_ms.
  [[nodiscard]] std::uint32_t get_silence_ms(const SessionHealth& health) const {
    if (health.is_inherited && !health.heartbeat && !health.activity) return UINT32_MAX;
    return static_cast<std::uint32_t>((running_time_ - health.last_heartbeat_time) / 1ms);
  }

 private:
  // Returns whether most inherited sessions have sent a heartbeat.
  [[nodiscard]] bool has_attached_majority() const;
  void fail_replaced_sessions(const ShardMetadata& metadata);
  [[nodiscard]] SessionHealth* find_health(SessionId session);
  [[nodiscard]] Duration get_heartbeat_timeout(const SessionHealth& health, Duration median_gap,
                                               int previous_timeout_count) const;
  [[nodiscard]] Duration get_busy_timeout(int previous_timeout_count) const;
  [[nodiscard]] bool are_all_sessions_receiving() const;
  [[nodiscard]] bool is_only_failing_node(SessionId session, const ShardMetadata& metadata) const;
  // Returns whether a node that could take a partition has had no slow link recently.
  [[nodiscard]] bool has_fast_receiver(const ShardMetadata& metadata) const;
  [[nodiscard]] bool has_unstarved_node() const;
  [[nodiscard]] bool are_replaced_nodes_late(const ShardMetadata& metadata) const;
  // Returns whether a starved node may be replaced now, and starts the backoff if so.
  [[nodiscard]] bool admit_starvation_takeover(const ShardMetadata& metadata);

  CoordinatorOptions options_;
  Instant last_advance_time_;
  Instant running_time_;
  std::map<SessionId, SessionHealth> sessions_;
  bool has_updated_sessions_ = false;
  std::optional<Instant> majority_attach_time_;
  std::vector<SessionId> newly_ready_sessions_;  // Since check_timeouts; none is inherited.
  TimeoutSeries heartbeat_timeouts_{/*retention=*/2s};
  TimeoutSeries progress_timeouts_{/*retention=*/10s};  // Also those of busy_timeout.
  // The node of the latest of progress_timeouts_.
  std::optional<std::string> timed_out_node_name_;
  std::vector<SessionId> heartbeat_senders_;  // Since advance_time.
  Backoff starvation_backoff_ = make_starvation_backoff();
  // The time of the latest takeover that started a hold, or was exempt from one.
  Instant starvation_time_;
  // When no node with work last waited for a CPU. The next hold shrinks only until then.
  Instant unstarved_time_;
  std::set<std::string> hold_node_names_;           // Replaced since the start of the latest hold.
  std::map<std::string, Instant> slow_link_times_;  // By node: when its grants last waited.
  std::set<std::string> starved_node_names_;        // Replaced, and without a new session yet.
};

}  // namespace nimbara::coordinator
