// The pings and timeouts of a GatewayPair's connections.
#include <algorithm>
#include <functional>

#include "gateway_pair.h"

namespace nimbara::sdk {
namespace {

constexpr Duration active_ping_interval = 500ms;
// A gateway with this delay gets batches of actions every 750 ms. A ping between them would double
// its messages.
constexpr Duration min_overload_delay = 250ms;
constexpr Duration overload_ping_interval = 1s;
constexpr Duration standby_ping_interval = 2s;
// The interval of a standby's pings while the active gateway tells the client to leave.
constexpr Duration comparison_interval = 300ms;
constexpr int round_trips_per_comparison = 4;  // So the pings cost an overloaded standby little.
// For an established connection with no better alternative.
constexpr Duration abandon_timeout = 15s;
// Longer than an election. The spread and the growing interval limit the dials in a log outage.
constexpr Duration min_trial_stall = 2s;
// A gateway far from the leader never reports a stable log. It becomes the standby if the log has
// answered it this long after both others.
constexpr Duration min_trial_lead = 1'500ms;
constexpr Duration trial_spread = 1'500ms;
constexpr Duration trial_timeout = 3s;
constexpr Duration max_trial_interval = 15s;
constexpr Duration parallel_dial_interval = 400ms;
constexpr int max_parallel_dial_count = 4;

Duration get_timeout(const GatewayConnection& connection, Duration connect_timeout) {
  return connection.is_authenticated() ? abandon_timeout : connect_timeout;
}

}  // namespace

Instant GatewayPair::check_active(Instant now) {
  if (!active_) return Instant::max();
  // Before the login there is no standby, so a gateway without the log is left for the next one.
  const bool can_rotate = !proof_ && chooser_.has_alternative(active_->get_advertised_address());
  const Duration timeout = redials_.get_connect_timeout(options_.gateway_addresses.size(), now);
  const Instant abandon_time = can_rotate
                                   ? active_->get_progress_time() + timeout
                                   : active_->get_receive_time() + get_timeout(*active_, timeout);
  const Instant switch_time =
      standby_ ? policy_.probe_standby(*active_, *standby_, shard_, now) : Instant::max();
  if (now >= std::min(abandon_time, switch_time)) {
    policy_.record_timeout(*active_, now);
    if (now < abandon_time) {
      // The suspicion may be false, so the connection stays open until its own timeout.
      chooser_.avoid_gateway(active_->get_advertised_address(), failure_avoidance);
      swap_connections(SwitchCause::silence);
    } else {
      redials_.record_timeout();
      environment_.close(active_->get_id());
      drop_active("the gateway or its link to the log is silent");
    }
    return now;
  }
  const Duration interval = active_->get_max_delay() >= min_overload_delay ? overload_ping_interval
                                                                           : active_ping_interval;
  if (now >= active_->get_ping_time(interval)) active_->send_ping(shard_);
  return std::min({abandon_time, switch_time, active_->get_ping_time(interval)});
}

Instant GatewayPair::check_standby(Instant now) {
  if (!standby_) return Instant::max();
  // A second connection to the active gateway serves only to replace a silent one.
  if (has_trial_standby_ && active_ && standby_->get_address() == active_->get_address() &&
      now - active_->get_receive_time() < min_trial_stall) {
    environment_.close(standby_->get_id());
    has_trial_standby_ = false;
    drop_standby("", /*was_ready=*/false);
    return Instant::max();
  }
  const Duration timeout = redials_.get_connect_timeout(options_.gateway_addresses.size(), now);
  const Instant abandon_time = standby_->get_receive_time() + get_timeout(*standby_, timeout);
  if (now >= abandon_time) {
    environment_.close(standby_->get_id());
    drop_standby("the gateway is silent", standby_->is_authenticated());
    return Instant::max();
  }
  const bool is_comparing =
      active_ && (active_->is_slow() || active_->is_move_advised()) && !standby_->is_ping_pending();
  const Duration interval =
      is_comparing ? std::clamp(round_trips_per_comparison * standby_->get_round_trip(),
                                comparison_interval, standby_ping_interval)
                   : standby_ping_interval;
  if (now >= standby_->get_ping_time(interval)) standby_->send_ping(shard_);
  return std::min(abandon_time, standby_->get_ping_time(interval));
}

// The active connection's pings cause enough polls for the times that this doesn't return.
Instant GatewayPair::check_candidate(Instant now) {
  if (candidate_) {
    const Instant abandon_time =
        candidate_->get_receive_time() +
        redials_.get_connect_timeout(options_.gateway_addresses.size(), now);
    if (now >= abandon_time) {
      drop_candidate();
    } else if (trial_end_time_ && now >= *trial_end_time_) {
      environment_.close(candidate_->get_id());
      candidate_.reset();
    } else {
      if (trial_end_time_ && now >= candidate_->get_ping_time(comparison_interval))
        candidate_->send_ping(shard_);
      return abandon_time;
    }
  }
  trial_end_time_.reset();
  start_trial_if_due(now);
  if (candidate_ || !active_ || !standby_ || now < policy_.get_move_time() || now < candidate_time_)
    return Instant::max();
  candidate_time_ = now + active_ping_interval;
  const auto address = chooser_.find_advised_gateway(active_->get_advertised_address());
  if (address && address != standby_->get_advertised_address())
    candidate_.emplace(environment_, *address);
  return Instant::max();
}

Duration GatewayPair::get_stall_duration(Instant now,
                                         Instant (GatewayConnection::*get_time)() const) const {
  if (!active_ || !proof_) return {};
  const Instant time = std::invoke(get_time, *active_);
  if (!standby_) {
    const bool is_only_gateway = !chooser_.has_alternative(active_->get_advertised_address());
    return is_only_gateway && active_->is_authenticated() ? now - time : Duration{};
  }
  return standby_->is_authenticated() ? now - std::max(time, std::invoke(get_time, *standby_))
                                      : Duration{};
}

void GatewayPair::start_trial_if_due(Instant now) {
  const Duration stall_duration = get_stall_duration(now);
  if (stall_duration < min_trial_stall) return next_trial_time_.reset();
  if (!next_trial_time_) next_trial_time_ = now + chooser_.draw_delay(trial_spread);
  if (now < *next_trial_time_) return;
  const Duration interval = std::min(stall_duration, max_trial_interval);
  next_trial_time_ = now + interval + chooser_.draw_delay(interval / 2);
  const auto address = choose_trial_address(now);
  if (!address) return;
  candidate_.emplace(environment_, *address);
  trial_end_time_ = now + trial_timeout;
}

// Gateways without the log still send heartbeats, so an outage of the log causes no such dial.
Instant GatewayPair::check_parallel_dials(Instant now) {
  const Duration silence = get_stall_duration(now, &GatewayConnection::get_receive_time);
  if (silence < min_trial_stall) {
    close_parallel_dials();
    parallel_dial_count_ = 0;
    return silence > Duration{} ? now + min_trial_stall - silence : Instant::max();
  }
  if (!parallel_dials_.empty() && now >= parallel_dial_time_ + trial_timeout)
    close_parallel_dials();
  if (parallel_dial_count_ == max_parallel_dial_count ||
      (candidate_ && candidate_->is_authenticated()))
    return Instant::max();
  if (now < parallel_dial_time_) return parallel_dial_time_;
  const auto address = choose_trial_address(now);
  if (!address) return Instant::max();
  parallel_dials_.emplace_back(environment_, *address);
  ++parallel_dial_count_;
  next_trial_time_ = now + min_trial_stall + chooser_.draw_delay(trial_spread);
  return parallel_dial_time_ = now + parallel_dial_interval;
}

void GatewayPair::promote_parallel_dial(ConnectionId connection) {
  const auto dial = std::ranges::find(parallel_dials_, connection, &GatewayConnection::get_id);
  if (dial == parallel_dials_.end()) return;
  if (candidate_) environment_.close(candidate_->get_id());
  candidate_ = std::move(*dial);
  parallel_dials_.erase(dial);
  trial_end_time_ = environment_.get_time() + trial_timeout;
}

std::optional<std::string> GatewayPair::choose_trial_address(Instant now) {
  std::vector<std::string> dialled_addresses;
  if (candidate_) dialled_addresses.push_back(candidate_->get_address());
  for (const GatewayConnection& dial : parallel_dials_)
    dialled_addresses.push_back(dial.get_address());
  std::vector<std::string> used_addresses = dialled_addresses;
  for (const Connection* connection : {&active_, &standby_}) {
    if (!*connection) continue;
    used_addresses.push_back((*connection)->get_address());
    used_addresses.push_back((*connection)->get_advertised_address());
  }
  if (auto address = chooser_.choose_other_address(used_addresses)) return address;
  if (get_stall_duration(now, &GatewayConnection::get_receive_time) < min_trial_stall)
    return std::nullopt;
  return chooser_.choose_other_address(dialled_addresses);
}

void GatewayPair::close_parallel_dials() {
  for (const GatewayConnection& dial : std::exchange(parallel_dials_, {}))
    environment_.close(dial.get_id());
}

bool GatewayPair::evaluate_trial(const GatewayConnection& candidate,
                                 const proto::FromGateway::Heartbeat& heartbeat) {
  const Instant now = candidate.get_receive_time();
  const bool has_shard = candidate.get_shard() == shard_;
  if (get_stall_duration(now) < min_trial_stall ||
      (has_shard && candidate.get_log_silence() >= min_trial_stall)) {
    trial_end_time_ = now;
    return false;
  }
  const bool has_lead = get_stall_duration(now) - candidate.get_log_silence() >= min_trial_lead;
  if (!has_shard || !(heartbeat.is_log_stable() || has_lead)) return false;
  // Otherwise the advice would restore the former standby before the switch.
  if (standby_) chooser_.avoid_gateway(standby_->get_advertised_address(), failure_avoidance);
  policy_.delay_move();
  return true;
}

}  // namespace nimbara::sdk
