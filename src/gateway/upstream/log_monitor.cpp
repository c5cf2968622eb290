#include "gateway/upstream/log_monitor.h"

#include <algorithm>
#include <utility>

#include "gateway/upstream/gateway_timing.h"

namespace nimbara::gateway {
namespace {

constexpr Duration receipt_interval = 200ms;
constexpr Duration max_update_gap = 60ms;
constexpr Duration max_lag = 150ms;
// A new leader may send the gateways snapshots in turn. All of them recover within this time of
// the first, so no client switches needlessly.
constexpr Duration stabilization_delay = 1'500ms;
// An election, this wait and a switch together take less than 5 s.
constexpr Duration max_snapshot_wait = 3s;

}  // namespace

void LogMonitor::check_probe(Instant now, Duration own_work) {
  // A busy gateway also has long gaps between updates, but it finds one at each poll.
  if (!std::exchange(has_new_update_, false)) {
    drained_time_ = now;
    if (now - update_time_ > max_update_gap) wait_start_time_ = now;
  }
  // The updates of a replay answer its request before they have caught up.
  if (is_probe_pending_ && subscription_.get_answered_request() >= probe_request_ &&
      subscription_.is_synchronized()) {
    is_probe_pending_ = false;
    last_wait_ = now - wait_start_time_;
    if (is_silent() || is_leader_new_) {
      stable_time_ = now + stabilization_delay;
    }
    if (is_leader_new_ && has_answer_) resumption_end_time_ = stable_time_;
    answer_time_ = now;
    round_trip_ = now - probe_time_ - own_work;
    confirmed_time_ = probe_time_;
    has_answer_ = true;
    is_leader_new_ = false;
  }
  start_probe_if_due(now, /*has_message=*/false);
}

void LogMonitor::start_probe_if_due(Instant now, bool has_message) {
  const bool is_due = has_message ? now - probe_time_ >= GatewayTiming::min_probe_interval
                                  : now - answer_time_ >= GatewayTiming::max_probe_interval;
  if (is_probe_pending_ || (!is_due && confirmed_time_ >= requested_time_)) return;
  probe_time_ = wait_start_time_ = now;
  is_probe_pending_ = true;
  probe_request_ = subscription_.request_answer();
}

void LogMonitor::record_leader_change(Instant now) {
  if (has_answer_ && !std::exchange(is_leader_new_, true))
    resumption_end_time_ = now + max_snapshot_wait;
}

void LogMonitor::record_update(Instant now) {
  update_time_ = now;
  if (now - drained_time_ > max_lag / 2) backlog_time_ = now;
  // A backlog also delays the poll that sends the next probe.
  if (!std::exchange(has_new_update_, true) && !is_probe_pending_) wait_start_time_ = now;
  if (now - std::max({probe_time_, answer_time_, receipt_time_}) < receipt_interval) return;
  receipt_time_ = now;
  send_receipt_(now - wait_start_time_);
}

bool LogMonitor::is_lagging(Instant now) const {
  const bool is_waiting = is_probe_pending_ || has_new_update_;
  return last_wait_ > max_lag || (is_waiting && now - wait_start_time_ > max_lag);
}

// The wait of a probe outlasts the backlog that has delayed it.
bool LogMonitor::has_recent_backlog(Instant now) const { return now < backlog_time_ + 2 * max_lag; }

std::uint32_t LogMonitor::get_silence_ms() const {
  if (is_leader_new_ && is_resuming(drained_time_)) return 0;
  return static_cast<std::uint32_t>(std::min<Duration>(get_silence(), 1h) / 1ms);
}

bool LogMonitor::is_silent() const { return get_silence() > GatewayTiming::max_stable_silence; }

bool LogMonitor::is_interrupted() const {
  constexpr Duration min_interruption = 200ms;
  // A long link always has that much silence, and in an idle area such gaps.
  const Duration round_trip = answer_time_ - confirmed_time_;
  return get_silence() > round_trip + GatewayTiming::max_stable_silence ||
         drained_time_ > update_time_ + round_trip + min_interruption;
}

bool LogMonitor::is_only_receiving() const {
  return is_silent() && drained_time_ < update_time_ + GatewayTiming::max_stable_silence;
}

bool LogMonitor::is_stalled() const { return get_silence() > GatewayTiming::stall_timeout; }

Duration LogMonitor::get_silence() const {
  return std::max(drained_time_, answer_time_) - answer_time_;
}

bool LogMonitor::is_stable(Instant now) const {
  return has_answer_ && !is_leader_new_ && now >= stable_time_ && !is_silent();
}

}  // namespace nimbara::gateway
