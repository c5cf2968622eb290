#include "placement/slow_gateways.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace nimbara::placement {
namespace {

// Peers above this share of a CPU can't take all of a gateway's clients.
constexpr double max_receiving_cpu_share = 0.7;
// Several gateways that are slow within this time mean that the city lacks capacity.
constexpr Duration contention_retention = 5s;
// A fault is abrupt. A gateway that has been slow for longer is already shedding its clients.
constexpr Duration max_evacuation_onset = 2s;
// A slowness that follows the clients repeats, so the interval between evacuations doubles.
constexpr Duration min_evacuation_interval = 4s;
constexpr Duration max_evacuation_interval = 64s;
// A large city has independent faults at the same time.
constexpr std::size_t gateways_per_independent_fault = 32;
// A gateway is starved from the first excess over its peers' stolen share, down to the second.
constexpr double starved_steal_excess = 0.25;
constexpr double recovered_steal_excess = 0.15;
constexpr Duration min_hold_duration = 10s;
// A wrong return costs two switches for each client, so a large gateway waits longer.
constexpr Duration hold_duration_per_session = 100ms;
constexpr Duration max_hold_duration = 10min;
constexpr int hold_growth_factor = 6;
constexpr Duration relapse_interval = 2min;
constexpr Duration min_loss_free_duration = 3s;

template <typename Projection>
auto find_lower_median(const GatewayStates& gateways, Projection get_value) {
  std::vector<decltype(get_value(GatewayState{}))> values;
  for (const auto& [name, gateway] : gateways) values.push_back(get_value(gateway));
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

// A gateway's recent minimum is compared with its peers' recent maximum, so a delay that reaches
// all of them in turn, such as that of a slow leader, moves nobody.
void SlowGateways::compare_gateways(GatewayStates& gateways, Instant now) {
  if (gateways.empty()) return;
  const Duration peer_delay = 1us * find_lower_median(gateways, [](const GatewayState& gateway) {
                                return gateway.report.max_delay_us();
                              });
  const double peer_stolen_share =
      find_lower_median(gateways, [](const GatewayState& gateway) { return gateway.stolen_share; });
  std::size_t recently_slow_count = 0;
  for (auto& [name, gateway] : gateways) {
    // The average alone would lag behind the shedding.
    const double stolen_share =
        std::min<double>(gateway.stolen_share, gateway.report.stolen_share());
    gateway.is_starved = stolen_share - peer_stolen_share >
                         (gateway.is_starved ? recovered_steal_excess : starved_steal_excess);
    gateway.delay = std::max<Duration>(
        gateway.report.min_delay_us() * 1us,
        gateway.is_starved ? 2 * get_evacuation_threshold(peer_delay) : Duration{});
    gateway.peer_delay = peer_delay;
    gateway.detector.compare_delays(now, gateway.delay, peer_delay);
    if (!gateway.detector.is_slow() && !gateway.detector.has_excess()) {
      gateway.health = Health::healthy;
      gateway.healthy_time = now;
      gateway.has_lost_clients = false;
    } else if (gateway.health == Health::healthy && gateway.detector.is_slow()) {
      gateway.health = Health::slow;
    }
    // Without clients it costs no switch, and keeps the logins away.
    if (gateway.is_starved && gateway.report.session_count() == 0)
      gateway.health = Health::evacuating;
    if (now < gateway.hold_end_time &&
        (gateway.health != Health::healthy || gateway.report.is_lossy()))
      gateway.hold_end_time = std::max(gateway.hold_end_time, now + min_loss_free_duration);
    if (gateway.detector.has_excess() && gateway.health != Health::evacuating &&
        gateway.report.session_count() > 0)
      gateway.excess_time = now;
    if (now - contention_retention < gateway.excess_time) ++recently_slow_count;
  }
  const double peer_cpu_share = find_lower_median(gateways, [](const GatewayState& gateway) {
    return std::max<double>(gateway.cpu_share, gateway.report.cpu_share());
  });
  if (now < evacuation_time_ || peer_cpu_share > max_receiving_cpu_share ||
      recently_slow_count > 1 + gateways.size() / gateways_per_independent_fault)
    return;
  const Duration threshold = get_evacuation_threshold(peer_delay);
  for (auto& [name, gateway] : gateways) {
    // Steal often follows the load, so only the reported delay counts here.
    if (gateway.health == Health::evacuating || gateway.report.min_delay_us() * 1us <= threshold ||
        gateway.report.session_count() == 0 || gateway.report.is_slowed_by_load() ||
        now > gateway.healthy_time + max_evacuation_onset)
      continue;
    gateway.health = Health::evacuating;
    start_hold(gateway, now);
    if (now < evacuation_time_) continue;
    const bool is_repetition = now - max_evacuation_interval < evacuation_time_;
    evacuation_interval_ = is_repetition
                               ? std::min(2 * evacuation_interval_, max_evacuation_interval)
                               : min_evacuation_interval;
    evacuation_time_ = now + evacuation_interval_;
  }
}

void start_hold(GatewayState& gateway, Instant now) {
  if (!std::exchange(gateway.has_lost_clients, true) && now >= gateway.hold_end_time) {
    const bool is_relapse = now - relapse_interval < gateway.hold_end_time;
    const Duration duration = is_relapse
                                  ? hold_growth_factor * gateway.hold_duration
                                  : hold_duration_per_session * gateway.report.session_count();
    gateway.hold_duration = std::clamp(duration, min_hold_duration, max_hold_duration);
  }
  gateway.hold_end_time = now + gateway.hold_duration;
}

}  // namespace nimbara::placement
