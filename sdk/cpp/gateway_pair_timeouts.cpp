// The pings and timeouts of a GatewayPair's connections.
#include <algorithm>

#include "gateway_pair.h"

namespace nimbara::sdk {
namespace {

constexpr Duration active_ping_interval = 500ms;
constexpr Duration standby_ping_interval = 2s;
constexpr Duration probe_interval = 100ms;
// After the standby's answer the active connection gets this long to recover. At the end of an
// outage of the client's own link both connections resume together, and nothing switches.
constexpr Duration switch_delay = 100ms;
// A connection that has not answered its hello, and an established one with no better alternative.
constexpr Duration connect_timeout = 2s;
constexpr Duration abandon_timeout = 15s;
constexpr Duration gap_memory = 5s;

Duration get_timeout(const GatewayConnection& connection) {
  return connection.is_authenticated() ? abandon_timeout : connect_timeout;
}

}  // namespace

// A slow link delivers messages far apart, and another gateway would not do better.
void GatewayPair::record_gap(Duration gap, Instant now) {
  if (gap < longest_gap_ && now < longest_gap_expiry_time_) return;
  longest_gap_ = std::min(gap, connect_timeout);
  longest_gap_expiry_time_ = now + gap_memory;
}

Instant GatewayPair::check_active(Instant now) {
  if (!active_) return Instant::max();
  // Before the login there is no standby, so a gateway without the log is left for the next one.
  const bool can_rotate = !proof_ && chooser_.has_alternative(active_->get_advertised_address());
  const Instant abandon_time = can_rotate ? active_->get_progress_time() + connect_timeout
                                          : active_->get_receive_time() + get_timeout(*active_);
  const Instant switch_time = probe_standby(active_->get_progress_time(), now);
  if (now >= std::min(abandon_time, switch_time)) {
    // Doubles the next timeout, so that overloaded gateways do not pass their clients back and
    // forth.
    record_gap(now - active_->get_progress_time(), now);
    if (now < abandon_time) {
      // The suspicion may be false, so the connection stays open until its own timeout.
      chooser_.avoid_gateway(active_->get_advertised_address(), failure_avoidance);
      swap_connections();
    } else {
      environment_.close(active_->get_id());
      drop_active("the gateway or its link to the log is silent");
    }
    return now;
  }
  if (now >= active_->get_ping_time(active_ping_interval)) active_->send_ping(shard_);
  return std::min({abandon_time, switch_time, active_->get_ping_time(active_ping_interval)});
}

Instant GatewayPair::check_standby(Instant now) {
  if (!standby_) return Instant::max();
  const Instant abandon_time = standby_->get_receive_time() + get_timeout(*standby_);
  if (now >= abandon_time) {
    environment_.close(standby_->get_id());
    drop_standby("the gateway is silent", standby_->is_authenticated());
    return Instant::max();
  }
  const Duration interval =
      active_ && active_->is_slow() ? active_ping_interval : standby_ping_interval;
  if (now >= standby_->get_ping_time(interval)) standby_->send_ping(shard_);
  return std::min(abandon_time, standby_->get_ping_time(interval));
}

// The active connection's pings cause enough polls for the times that this doesn't return.
Instant GatewayPair::check_candidate(Instant now) {
  if (candidate_) {
    const Instant abandon_time = candidate_->get_receive_time() + connect_timeout;
    if (now < abandon_time) return abandon_time;
    drop_candidate();
  }
  if (!chooser_.has_advice() || !active_ || !standby_ || now < move_time_ || now < candidate_time_)
    return Instant::max();
  candidate_time_ = now + active_ping_interval;
  const auto address = chooser_.find_advised_gateway(active_->get_advertised_address());
  if (address && address != standby_->get_advertised_address())
    candidate_.emplace(environment_, *address);
  return Instant::max();
}

// Pings the standby while the active gateway makes no progress. Returns a time that is not after
// `now` only if the client must switch.
Instant GatewayPair::probe_standby(Instant progress_time, Instant now) {
  if (!standby_ || !standby_->is_authenticated()) return Instant::max();
  const Instant timeout_time = progress_time + std::max(options_.silence_timeout, 2 * longest_gap_);
  const Instant suspicion_time = timeout_time - switch_delay - probe_interval / 2;
  if (standby_good_time_ && *standby_good_time_ < suspicion_time) standby_good_time_.reset();
  if (now < suspicion_time) return suspicion_time;
  if (standby_good_time_) return std::max(timeout_time, *standby_good_time_ + switch_delay);
  if (!is_probe_pending_ && (standby_->get_receive_time() < suspicion_time ||
                             now >= standby_->get_ping_time(probe_interval))) {
    is_probe_pending_ = true;
    standby_->send_ping(shard_);
  }
  return is_probe_pending_ ? Instant::max() : standby_->get_ping_time(probe_interval);
}

}  // namespace nimbara::sdk
