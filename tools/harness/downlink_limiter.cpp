#include "tools/harness/downlink_limiter.h"

#include <cmath>

namespace nimbara::bench {
namespace {

constexpr std::size_t chunk_byte_count = 1'460;
// The late wake-up of a timer must not lower the rate.
constexpr double max_credit_s = 0.005;

}  // namespace

DownlinkLimiter::DownlinkLimiter(const NetworkProfile& profile, double phase_fraction)
    : profile_(profile), phase_fraction_(phase_fraction) {
  for (const double limit : {profile.downlink_limit_bytes_per_s, profile.read_limit_bytes_per_s}) {
    if (limit > 0) seconds_per_byte_ = std::max(seconds_per_byte_, 1 / limit);
  }
}

double DownlinkLimiter::reserve_time(double time_s, std::size_t byte_count) {
  const double end_s = profile_.impairment_end_s.value_or(never_s);
  if (time_s < 0 || time_s >= end_s) return time_s;
  idle_time_s_ = std::max(idle_time_s_, time_s - max_credit_s) +
                 seconds_per_byte_ * static_cast<double>(byte_count);
  if (const double period_s = profile_.read_pause_period_s; period_s > 0) {
    const double offset_s = std::fmod(idle_time_s_ + phase_fraction_ * period_s, period_s);
    idle_time_s_ += std::max(0.0, profile_.read_pause_duration_s - offset_s);
  }
  return std::clamp(idle_time_s_, time_s, end_s);
}

std::map<std::string, std::string> add_downlink_routes(
    TcpProxy& proxy, const Workload& workload, std::size_t player_index,
    const std::vector<std::string>& gateway_addresses) {
  const Scenario& scenario = workload.get_scenario();
  const GeneratedPlayer& player = workload.get_world().players[player_index];
  const NetworkProfile* profile = find_by_name(scenario.network_profiles, player.network_profile);
  if (profile == nullptr || !profile->limits_downlink()) return {};
  RandomStream random(scenario.seed, "downlink:" + player.cohort, player.index_in_cohort);
  const auto limiter = std::make_shared<DownlinkLimiter>(*profile, random.draw_uniform({0, 1}));
  const auto reserve_time = [&workload, limiter](std::size_t byte_count) {
    const double time_s = workload.to_scenario_time(Instant::clock::now());
    const double read_time_s = limiter->reserve_time(time_s, byte_count);
    return read_time_s > time_s ? workload.to_instant(read_time_s) : Instant{};
  };
  std::map<std::string, std::string> overrides;
  for (const std::string& address : gateway_addresses) {
    overrides[address] = proxy.add_route({.target_address = address,
                                          .to_target = {chunk_byte_count},
                                          .from_target = {chunk_byte_count, reserve_time},
                                          .has_small_buffer = true});
  }
  return overrides;
}

}  // namespace nimbara::bench
