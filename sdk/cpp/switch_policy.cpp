#include "switch_policy.h"

#include <algorithm>
#include <array>

namespace nimbara::sdk {
namespace {

constexpr Duration probe_interval = 100ms;
// A first frame has the whole view, in fragments of about this size.
constexpr std::size_t fragment_byte_count = 8'000;
constexpr Duration max_healthy_log_silence = 50ms;
// When the log fails, the gateways' last answers from it are less than this far apart.
constexpr Duration min_standby_lead = 150ms;
// After the standby's answer the active connection gets this long to answer too, plus the standby's
// round trip and three times its delay. So nothing switches if the client's link, the leader or
// every gateway is slow.
constexpr Duration min_switch_delay = 30ms;
constexpr Duration max_switch_delay = 750ms;
// A standby that answers late, and reports that it is the cause, is overloaded. The active gateway
// is then probably only that too, and an activation would lengthen both backlogs.
constexpr int backlog_delay_factor = 4;
constexpr Duration max_backlog_delay = 2s;
// The active gateway may have failed, so that delay ends this long after its last progress.
constexpr Duration max_backlog_stall = 4s;
// A gateway that only waits for the log still sends heartbeats. One that has sent nothing for this
// long may have failed together with the leader, so the standby's log need not be stable yet.
constexpr Duration min_failure_silence = 900ms;
// A standby far from the leader never reports a stable log. It qualifies once the log has answered
// it over this period, which is that of is_log_stable, and has not answered the active gateway.
constexpr Duration min_unstable_lead_duration = 1'500ms;
constexpr Duration max_recorded_gap = 2s;
constexpr Duration gap_memory = 5s;
// The last message, the suspicion, the probe, the switch delay (twice) and the activation each wait
// for a poll. The longest timeout leaves time for that, so that a switch takes less than 5 s.
constexpr int polls_per_switch = 6;
constexpr Duration max_poll_interval = 500ms;
// Gaps raise the timeout above this only after a switch or a late answer of the standby. Otherwise
// a gateway that gets steadily slower would never time out.
constexpr Duration max_jitter_timeout = 400ms;
constexpr Duration max_timely_round_trip = 150ms;
constexpr Duration late_answer_memory = 15s;
// The client follows no advice to a standby whose delay and round trip are this much higher.
constexpr Duration delay_margin = 25ms;
constexpr Duration max_move_delay = 3s;
constexpr Duration min_move_interval = 5s;
constexpr Duration min_departure_interval = 2s;  // Gateways limit the rate of deactivations.

Duration choose_switch_delay(const GatewayConnection& active, const GatewayConnection& standby,
                             bool has_active_failed) {
  const Duration stall = standby.get_receive_time() - active.get_progress_time();
  const Duration backlog = std::min(standby.get_round_trip(), standby.get_max_delay());
  // Overload is no log silence. After a failover, the standby's delay is that of the failover.
  const bool may_be_late = !has_active_failed && active.get_log_silence() < min_failure_silence;
  const Duration delay = std::min(
      min_switch_delay + standby.get_round_trip() + (may_be_late ? 3 : 0) * standby.get_max_delay(),
      max_switch_delay);
  return std::max(delay, std::min({backlog_delay_factor * backlog, max_backlog_delay,
                                   max_backlog_stall - stall}));
}

}  // namespace

const char* get_cause_name(SwitchCause cause) {
  constexpr std::array names{"closed", "silence", "slow", "advice", "recovery"};
  return names.at(static_cast<std::size_t>(cause));
}

void SwitchPolicy::forget_standby() { standby_ = {}; }

void SwitchPolicy::delay_move() {
  move_time_ = std::max(move_time_, environment_.get_time() + chooser_.draw_delay(max_move_delay));
}

void SwitchPolicy::record_gap(Duration gap, Instant now) {
  if (gap < longest_gap_ && now < longest_gap_expiry_time_) return;
  longest_gap_ = std::min(gap, max_recorded_gap);
  longest_gap_expiry_time_ = now + gap_memory;
}

void SwitchPolicy::record_timeout(const GatewayConnection& active, Instant now) {
  record_gap(now - active.get_progress_time(), now);
  shared_fault_end_time_ = std::max(shared_fault_end_time_, now + gap_memory);
}

void SwitchPolicy::record_welcome(const GatewayConnection& active) {
  welcome_byte_count_ = std::min(active.get_peak_byte_count(), fragment_byte_count);
}

void SwitchPolicy::record_heartbeat(const proto::FromGateway::Heartbeat& heartbeat,
                                    const GatewayConnection& standby, GatewayConnection& active,
                                    std::uint32_t shard) {
  const Instant now = standby.get_receive_time();
  if (standby.get_round_trip() > max_timely_round_trip)
    shared_fault_end_time_ = now + late_answer_memory;
  const bool is_usable = heartbeat.is_log_stable() && heartbeat.shard() == shard;
  const bool is_probe_answer = std::exchange(standby_.is_probe_pending, false);
  const bool has_active_failed = now - active.get_receive_time() >= min_failure_silence &&
                                 standby.get_round_trip() <= max_timely_round_trip &&
                                 standby.get_log_silence() < min_standby_lead &&
                                 heartbeat.shard() == shard;
  const Instant lead_threshold = active.get_progress_time() + min_standby_lead;
  if (standby_.first_lead_time < lead_threshold || heartbeat.shard() != shard)
    standby_.first_lead_time = standby.get_progress_time();
  const bool has_lasting_lead =
      standby.get_progress_time() >= standby_.first_lead_time + min_unstable_lead_duration;
  if (!(is_usable || has_active_failed || has_lasting_lead) ||
      standby.get_progress_time() < lead_threshold) {
    standby_.good_time.reset();
  } else if (is_probe_answer && !standby_.good_time) {
    standby_.good_time = now;
    standby_.switch_delay = choose_switch_delay(active, standby, has_active_failed);
    active.send_ping(shard, /*padding_byte_count=*/0);
  }
  standby_.due_swap = is_usable ? decide_swap(heartbeat, active, standby) : std::nullopt;
}

std::optional<SwitchCause> SwitchPolicy::take_swap(const GatewayConnection& active) {
  const std::optional<SwitchCause> cause = std::exchange(standby_.due_swap, std::nullopt);
  if (!cause || (cause == SwitchCause::slow && !active.is_slow())) return std::nullopt;
  departure_time_ = active.get_receive_time() + min_departure_interval;
  move_time_ = active.get_receive_time() + min_move_interval;
  return cause;
}

Instant SwitchPolicy::probe_standby(const GatewayConnection& active, GatewayConnection& standby,
                                    std::uint32_t shard, Instant now) {
  if (!standby.is_authenticated()) return Instant::max();
  const Instant suspicion_time = get_suspicion_time(active, now);
  if (standby_.good_time && *standby_.good_time < suspicion_time) standby_.good_time.reset();
  if (now < suspicion_time) return suspicion_time;
  if (standby_.good_time) return *standby_.good_time + standby_.switch_delay;
  if (!standby_.is_probe_pending && (standby.get_ping_time({}) < suspicion_time ||
                                     now >= standby.get_ping_time(probe_interval))) {
    standby_.is_probe_pending = true;
    // On a slow link, a short answer would overtake the message that the active gateway has sent.
    const bool is_silent = now - active.get_receive_time() >= min_standby_lead;
    const std::size_t byte_count =
        active.has_welcome() ? active.get_peak_byte_count() : welcome_byte_count_;
    standby.send_ping(shard, is_silent ? byte_count : 0);
  }
  return standby_.is_probe_pending ? Instant::max() : standby.get_ping_time(probe_interval);
}

Instant SwitchPolicy::get_suspicion_time(const GatewayConnection& active, Instant now) const {
  const Instant start_time =
      std::min(active.get_receive_time(), active.get_progress_time() + max_healthy_log_silence);
  const Duration max_timeout =
      2 * max_recorded_gap - polls_per_switch * std::min(poll_interval_, max_poll_interval);
  const Duration limit = now < shared_fault_end_time_ ? max_timeout : max_jitter_timeout;
  return start_time +
         std::max(silence_timeout_ - min_switch_delay, std::min(2 * longest_gap_, limit));
}

std::optional<SwitchCause> SwitchPolicy::decide_swap(const proto::FromGateway::Heartbeat& heartbeat,
                                                     const GatewayConnection& active,
                                                     const GatewayConnection& standby) const {
  const Instant now = standby.get_receive_time();
  if (!active.has_welcome() || heartbeat.is_lagging() || now < departure_time_ ||
      standby.get_max_delay() + standby.get_round_trip() > active.get_max_delay() + delay_margin)
    return std::nullopt;
  if (active.is_slow() && !heartbeat.is_slow()) return SwitchCause::slow;
  // A first frame would stall a client whose messages are far apart already.
  const Duration gap = std::max(longest_gap_, now - active.get_receive_time());
  if (heartbeat.is_recovering() || active.is_view_stalled() || gap > 2 * silence_timeout_ ||
      now < move_time_)
    return std::nullopt;
  if (active.is_move_advised() ||
      chooser_.is_swap_advised(active.get_advertised_address(), standby.get_advertised_address()))
    return SwitchCause::advice;
  return std::nullopt;
}

}  // namespace nimbara::sdk
