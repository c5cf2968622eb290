#include "coordinator/move_pacer.h"

#include <algorithm>
#include <cmath>

#include "coordinator/median.h"
#include "protocol/codec/move_limits.h"

namespace nimbara::coordinator {
namespace {

// The destinations of a gateway's clients turn slow within this time if they lack room.
constexpr Duration slowness_retention = 5s;
// A contention is retained for as long as it has recurred, so that of a mass login ends soon.
constexpr Duration min_contention_retention = 10s;
constexpr Duration max_contention_retention = 60s;
// A large city has independent faults at the same time.
constexpr std::size_t gateways_per_independent_fault = 32;
// A gateway that its clients have left affects no other.
constexpr double min_occupancy = 0.25;
// Under contention, the city sheds clients as fast as one saturated gateway in this many would.
constexpr double gateways_per_shedding_gateway = 10;
constexpr double min_contended_arrival_group_count = 8;
// The moves on advice in each ping interval of the standbys, which is 2 s.
constexpr double max_advised_move_fraction = 0.04;
constexpr double min_advised_move_count = 200;

}  // namespace

proto::MoveLimits MovePacer::plan_limits(const std::vector<GatewayLoad>& gateways, Instant now) {
  std::vector<Duration> delays;
  double session_count = 0;
  double misplaced_session_count = 0;
  for (const GatewayLoad& gateway : gateways) {
    delays.push_back(gateway.delay);
    session_count += gateway.session_count;
    misplaced_session_count += gateway.misplaced_session_count;
  }
  proto::MoveLimits limits;
  limits.set_peer_delay_ms(static_cast<std::uint32_t>(find_lower_median(delays) / 1ms));

  const auto gateway_count = static_cast<double>(gateways.size());
  double slow_count = 0;
  for (const GatewayLoad& gateway : gateways) {
    if (gateway.delay <= get_departure_threshold(limits) ||
        gateway.session_count <= min_occupancy * session_count / gateway_count)
      continue;
    ++slow_count;
    slow_times_[gateway.address] = now;
  }
  std::erase_if(slow_times_,
                [&](const auto& entry) { return now - entry.second > slowness_retention; });
  if (slow_count > 0 && slow_times_.size() > 1 + gateways.size() / gateways_per_independent_fault)
    record_contention(now);

  double arrival_group_count =
      misplaced_session_count /
      std::max(min_advised_move_count, max_advised_move_fraction * session_count);
  if (is_contended(now)) {
    const double shedding_count = std::max(1.0, gateway_count / gateways_per_shedding_gateway);
    limits.set_departure_group_count(static_cast<std::uint32_t>(
        min_departure_group_count * std::max(1.0, slow_count / shedding_count)));
    arrival_group_count = std::max(arrival_group_count, min_contended_arrival_group_count);
  }
  if (arrival_group_count > 1)
    limits.set_arrival_group_count(static_cast<std::uint32_t>(std::ceil(arrival_group_count)));
  return limits;
}

void MovePacer::record_contention(Instant now) {
  if (now > contention_end_time_ + max_contention_retention) contention_start_time_ = now;
  contention_end_time_ = now + std::clamp(now - contention_start_time_, min_contention_retention,
                                          max_contention_retention);
}

}  // namespace nimbara::coordinator
