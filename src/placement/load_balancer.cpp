#include "placement/load_balancer.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "placement/slow_gateways.h"

namespace nimbara::placement {
namespace {

// A rule with both parts, so that it suits cities of any size.
struct LoadShare {
  [[nodiscard]] double add_parts(double load) const { return fraction * load + session_count; }
  [[nodiscard]] double get_larger_part(double load) const {
    return std::max(fraction * load, session_count);
  }

  double fraction = 0;
  double session_count = 0;
};

// Of the city's load, per balancing_interval.
constexpr LoadShare normal_budget{0.0004, 8};
constexpr LoadShare urgent_budget{0.01, 16};
// Of a gateway's target. Moves start above the first deviation, and end below the last.
constexpr LoadShare max_deviation{0.2, 16};
constexpr LoadShare severe_deviation{0.5, 16};
constexpr LoadShare settled_deviation{0.02, 2};
// The other side of a move may pass its target by this fraction, so that few gateways take part.
constexpr double max_overshoot = 0.1;
constexpr Duration min_imbalance_duration = 3s;

// A busy thread may use this share of a CPU, or that multiple of the mean, up to the maximum.
constexpr double target_cpu_share = 0.6;
constexpr double max_cpu_share_ratio = 1.1;
constexpr double max_target_cpu_share = 0.75;
constexpr double max_reserve_cpu_share = 0.9;
// A gateway that is this much slower than its peers has no room.
constexpr Duration max_receiving_delay_excess = 10ms;
// Of the mean load. A slow gateway sheds it once per interval, which its delay needs to follow.
constexpr LoadShare shed_step{0.15, 2};
constexpr Duration shed_interval = 3s;
constexpr Duration first_shed_delay = 2s;  // A shorter slowness ends before its clients have left.

// Returns whether it is far slower than its peers, although it has spare CPU time.
bool is_faulty(const GatewayState* gateway) {
  return gateway->health == Health::slow && gateway->cpu_share < target_cpu_share &&
         gateway->report.min_delay_us() * 1us > get_evacuation_threshold(gateway->peer_delay);
}

}  // namespace

LoadBalancer::LoadBalancer(std::vector<GatewayState*> gateways, bool is_steady, Instant now)
    : gateways_(std::move(gateways)) {
  for (const GatewayState* gateway : gateways_) total_load_ += gateway->load;
  for (GatewayState* gateway : gateways_) shed_load(*gateway, now);
  capacities_ = estimate_capacities(/*uses_reserve=*/false, now);
  // The tolerance covers the rounding of capacities that equal the loads.
  if (std::reduce(capacities_.begin(), capacities_.end()) < total_load_ - 1)
    capacities_ = estimate_capacities(/*uses_reserve=*/true, now);
  set_targets();
  for (GatewayState* gateway : gateways_) check_balance(*gateway, is_steady, now);
}

void LoadBalancer::move_ranges(const LoadMap& loads, RangeTable& table) const {
  std::map<std::string, TransferLimits> limits;
  for (std::size_t index = 0; index < gateways_.size(); ++index)
    limits[gateways_[index]->report.address()] = get_limits(index);
  double budget = budget_;
  for (std::size_t count = 0; count < gateways_.size() && budget >= 1; ++count)
    budget -= table.transfer_load(loads, limits, budget);
  for (GatewayState* gateway : gateways_)
    gateway->is_unbalanced = limits.at(gateway->report.address()).is_unbalanced;
}

// The reports lag behind the moves, so each interval removes only half of the excess.
void LoadBalancer::set_departure_fractions() const {
  const bool has_deficit = std::ranges::any_of(gateways_, [](const GatewayState* gateway) {
    return gateway->is_unbalanced && gateway->load < gateway->target_load;
  });
  double total_excess = 0;
  for (GatewayState* gateway : gateways_) {
    const double excess = gateway->load - gateway->target_load;
    gateway->refuses_arrivals = excess >= 0;
    if (excess < 1 || !(has_deficit || gateway->is_unbalanced)) continue;
    gateway->departure_fraction = excess / gateway->load;
    total_excess += excess;
  }
  for (GatewayState* gateway : gateways_)
    gateway->departure_fraction *= std::min(0.5, budget_ / std::max(total_excess, 1.0));
}

// A faulty gateway takes double steps, so it empties sooner than an overloaded one.
void LoadBalancer::shed_load(GatewayState& gateway, Instant now) const {
  if (gateway.health != Health::slow) {
    gateway.shed_limit = gateway.health == Health::evacuating ? 0 : gateway.load;
    gateway.shed_time = now + first_shed_delay;
    return;
  }
  if (!gateway.detector.has_excess() || now < gateway.shed_time || gateway.load < 1) return;
  const double step =
      shed_step.get_larger_part(total_load_ / static_cast<double>(gateways_.size()));
  gateway.shed_limit = std::max(gateway.load - (is_faulty(&gateway) ? 2 : 1) * step, 0.0);
  gateway.shed_time = now + shed_interval;
  start_hold(gateway, now);
}

// A thread's CPU time includes the speed of its machine and the area that its gateway mirrors. That
// of a nearly idle thread is mostly independent of the load.
std::vector<double> LoadBalancer::estimate_capacities(bool uses_reserve, Instant now) const {
  double mean_cpu_share = 0;
  for (const GatewayState* gateway : gateways_)
    mean_cpu_share += gateway->cpu_share * gateway->load / std::max(total_load_, 1.0);
  // A backlog would follow the clients to peers that are full too.
  const bool uses_cpu_reserve = uses_reserve && std::ranges::any_of(gateways_, is_faulty);
  const double max_cpu_share =
      std::clamp(max_cpu_share_ratio * mean_cpu_share, target_cpu_share,
                 uses_cpu_reserve ? max_reserve_cpu_share : max_target_cpu_share);
  std::vector<double> capacities;
  for (const GatewayState* gateway : gateways_) {
    double& capacity = capacities.emplace_back(std::numeric_limits<double>::infinity());
    if (gateway->cpu_share > target_cpu_share / 2)
      capacity = gateway->served_load * max_cpu_share / gateway->cpu_share;
    if (gateway->health != Health::healthy) capacity = std::min(capacity, gateway->shed_limit);
    if ((!uses_reserve && now < gateway->hold_end_time) ||
        gateway->delay > gateway->peer_delay + max_receiving_delay_excess)
      capacity = std::min(capacity, gateway->load);
  }
  return capacities;
}

// The targets are equal as far as the capacities allow.
void LoadBalancer::set_targets() {
  std::vector<std::size_t> order(gateways_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return capacities_[index]; });
  double remaining_load = total_load_;
  auto remaining_count = static_cast<double>(order.size());
  for (const std::size_t index : order) {
    gateways_[index]->target_load =
        std::min(capacities_[index], remaining_load / remaining_count--);
    remaining_load -= gateways_[index]->target_load;
  }
}

// A gateway that has been slow regains its load within the normal budget.
void LoadBalancer::check_balance(GatewayState& gateway, bool is_steady, Instant now) {
  const double excess = gateway.load - gateway.target_load;
  const bool is_shedding = gateway.health != Health::healthy && excess >= 1;
  const bool is_severe = std::abs(excess) > severe_deviation.add_parts(gateway.target_load);
  const bool may_move = is_steady || is_severe;
  if (!may_move || std::abs(excess) <= max_deviation.add_parts(gateway.target_load))
    gateway.balanced_time = now;
  if (!may_move || std::abs(excess) <= settled_deviation.get_larger_part(gateway.target_load))
    gateway.is_unbalanced = false;
  gateway.is_unbalanced |= is_shedding || now >= gateway.balanced_time + min_imbalance_duration;
  if (!gateway.is_unbalanced) return;
  const bool is_urgent =
      is_shedding || (is_severe && (excess > 0 || gateway.hold_duration == Duration{}));
  budget_ =
      std::max(budget_, (is_urgent ? urgent_budget : normal_budget).get_larger_part(total_load_));
}

TransferLimits LoadBalancer::get_limits(std::size_t index) const {
  const GatewayState& gateway = *gateways_[index];
  const double overshoot = gateway.is_unbalanced ? 0 : max_overshoot * gateway.target_load;
  // The load of a split cell is an estimate, so a gateway takes one session less than it lacks.
  const double max_load = gateway.target_load + (gateway.is_unbalanced ? -1 : overshoot);
  return {.max_given_load = gateway.load - gateway.target_load + overshoot,
          .max_taken_load = std::min(max_load, capacities_[index]) - gateway.load,
          .is_unbalanced = gateway.is_unbalanced};
}

}  // namespace nimbara::placement
