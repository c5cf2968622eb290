#include "switch_policy.h"

#include <algorithm>
#include <array>
#include <cmath>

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
// A gateway is slower than another if its delay is higher by this, and by three quarters.
constexpr Duration delay_margin = 25ms;
// More clients may overload a standby above this delay, so it must be several times faster.
constexpr Duration max_healthy_delay = 100ms;
constexpr int overload_margin_factor = 4;
// Outlasts the wait for the next turn of a paced departure.
constexpr Duration slow_standby_avoidance = 30s;
// The minimum lets a later frame confirm the delay. The spread spares the standby a burst.
constexpr Duration min_departure_delay = 150ms;
constexpr Duration departure_spread = 500ms;
// The interval between two departures doubles, until there is none for max_departure_interval.
constexpr Duration min_departure_interval = 2s;
constexpr Duration max_departure_interval = 64s;
// Sessions move while the active gateway's count exceeds this multiple of the standby's, plus the
// margin. Each period moves the given fraction of the sessions that would equalize the two.
constexpr double max_session_ratio = 1.2;
constexpr double session_count_margin = 16;
constexpr Duration rebalancing_period = 1'500ms;
constexpr double rebalancing_fraction = 0.25;
constexpr Duration max_move_delay = 3s;
constexpr Duration min_move_interval = 5s;

Duration get_standby_delay(const GatewayConnection& standby) {
  return standby.get_max_delay() + standby.get_round_trip();
}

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
  constexpr std::array names{"closed", "silence", "slow", "advice", "recovery", "session_count"};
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
  standby_.is_swap_due = false;
  // A planned departure survives a lag, which the clients that left first may have caused.
  if (!is_usable) standby_.departure.reset();
  if (!is_usable || !active.has_welcome() || heartbeat.is_lagging()) return;
  plan_departure(active, standby);
  standby_.is_swap_due = !heartbeat.is_recovering() && decide_rebalancing(active, standby);
}

std::optional<SwitchCause> SwitchPolicy::take_swap(const GatewayConnection& active) {
  if (std::exchange(standby_.is_swap_due, false))
    return chooser_.has_advice() ? SwitchCause::advice : SwitchCause::session_count;
  const Instant now = active.get_receive_time();
  if (!standby_.departure || now < standby_.departure->time) return std::nullopt;
  const Duration threshold = standby_.departure->threshold;
  standby_.departure.reset();
  if (active.get_min_delay() <= threshold) return std::nullopt;
  if (now > departure_time_ + max_departure_interval) departure_interval_ = {};
  departure_interval_ =
      std::clamp(2 * departure_interval_, min_departure_interval, max_departure_interval);
  departure_time_ = now + departure_interval_ + chooser_.draw_delay(departure_interval_ / 2);
  // After a repeated departure, an early return would probably cause the next one.
  const bool is_repeated = departure_interval_ > min_departure_interval;
  move_time_ =
      std::max(move_time_, now + (is_repeated ? max_departure_interval : min_move_interval));
  return SwitchCause::slow;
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

void SwitchPolicy::plan_departure(const GatewayConnection& active,
                                  const GatewayConnection& standby) {
  const Instant now = standby.get_receive_time();
  if (active.is_slow()) standby_search_end_time_ = now + slow_standby_avoidance;
  if (standby_.departure || now < departure_time_) return;
  const Duration delay = standby.get_max_delay();
  const Duration margin = delay > max_healthy_delay ? overload_margin_factor * delay
                                                    : std::max(delay_margin, 3 * delay / 4);
  const Duration threshold = get_standby_delay(standby) + margin;
  if (active.get_min_delay() <= threshold) {
    // The next advised gateway then replaces a standby that is slow too.
    if (now < standby_search_end_time_ &&
        std::min(active.get_min_delay(), standby.get_min_delay()) > delay_margin)
      chooser_.avoid_gateway(standby.get_advertised_address(), slow_standby_avoidance);
    return;
  }
  if (!active.is_slow()) return;
  standby_.departure = {now + min_departure_delay + chooser_.draw_delay(departure_spread),
                        threshold};
}

// A first frame would stall a client whose messages are far apart already.
bool SwitchPolicy::decide_rebalancing(const GatewayConnection& active,
                                      const GatewayConnection& standby) {
  const Instant now = standby.get_receive_time();
  const Duration gap = std::max(longest_gap_, now - active.get_receive_time());
  if (active.is_view_stalled() || gap > 2 * silence_timeout_ || now < move_time_ ||
      get_standby_delay(standby) > active.get_max_delay() + delay_margin) {
    return false;
  }
  if (chooser_.is_swap_advised(active.get_advertised_address(), standby.get_advertised_address())) {
    move_time_ = now + min_move_interval;
    return true;
  }
  if (chooser_.has_advice() || now < rebalancing_time_) return false;
  rebalancing_time_ = now + rebalancing_period;
  const double active_count = active.get_session_count();
  const double standby_count = standby.get_session_count();
  if (active_count <= max_session_ratio * standby_count + session_count_margin) return false;
  const double probability =
      rebalancing_fraction * (active_count - standby_count) / 2 / active_count;
  return std::ldexp(static_cast<double>(environment_.draw_random_number()), -64) < probability;
}

}  // namespace nimbara::sdk
