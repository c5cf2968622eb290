#include "gateway/balancing/thread_planner.h"

#include <algorithm>
#include <utility>

#include "protocol/codec/area_keys.h"

namespace nimbara::gateway {
namespace {

// Areas stay while none has more keys than this multiple of the mean, plus the margin.
constexpr double max_area_ratio = 1.2;
constexpr double area_margin = 4;
constexpr Duration planned_share_retention = 60s;
// The areas follow the cost once a thread exceeds this share of a CPU, and this multiple of the
// mean.
constexpr double saturated_cpu_share = 0.85;
constexpr double max_cost_ratio = 1.1;
constexpr Duration cost_division_delay = 5s;  // A further thread would have started by then.
// Below this share for all threads together, no division of the keys can saturate one.
constexpr double min_retaining_cpu_share = 0.7;

// A thread that waits for a CPU has a low share, so an oversubscribed machine gets no more threads.
constexpr double growth_cpu_share = 0.7;
// The share for a thread that would compete with the writers of the others, and shorten no round.
constexpr double contended_growth_cpu_share = 0.85;
constexpr Duration growth_delay = 3s;  // Outlasts a burst of logins.
// Below this share of sessions_per_thread, the mirror is the cost, which each thread would repeat.
constexpr double min_occupancy = 0.125;
// A round delays its last client by its duration. A further thread costs a feed, a mirror and the
// moves of many sessions, so it must shorten the rounds by this much, on free CPUs.
constexpr Duration min_round_gain = 9ms;
constexpr double min_round_cpu_share = 0.8;
constexpr double min_occupancy_for_latency = 0.35;
// A session moves without a first frame before its login, so a mass login starts threads earlier.
constexpr std::size_t min_mass_login_count = 32;
constexpr double mass_login_occupancy = 0.6;
// Below this share, a round waits longer for a CPU than it runs. A further mirror would add to
// that.
constexpr double starved_round_cpu_share = 0.5;
// The load of the remaining threads after a reduction is at most this.
constexpr double reduced_cpu_share = 0.5;
constexpr Duration reduced_round_duration = 12ms;
constexpr double reduced_occupancy = 0.85;
constexpr Duration reduction_delay = 30s;

// Returns keys[index], or the edge of a tile if at most `tolerance` keys are between them. Two
// threads then mirror no tile for the sake of a few sessions. `keys` is sorted.
std::uint64_t choose_boundary(const std::vector<std::uint64_t>& keys, std::size_t index,
                              std::size_t tolerance) {
  const std::uint64_t tile_start = keys[index] - (keys[index] - 1) % keys_per_tile;
  for (const std::uint64_t edge : {tile_start, tile_start + keys_per_tile}) {
    const std::size_t edge_index = std::ranges::lower_bound(keys, edge) - keys.begin();
    if (std::max(edge_index, index) - std::min(edge_index, index) <= tolerance) return edge;
  }
  return keys[index];
}

}  // namespace

// The ranges belong to threads 0, 2, 4, ..., 5, 3, 1. A new thread in the middle moves at most a
// third of the sessions of several threads; one at the end would move half.
std::size_t ThreadAreas::find_thread(std::uint64_t key) const {
  const std::size_t range_index = std::ranges::upper_bound(boundaries_, key) - boundaries_.begin();
  return std::min(2 * range_index, 2 * (boundaries_.size() - range_index) + 1);
}

void ThreadAreas::divide_keys(std::vector<std::uint64_t> keys, std::size_t thread_count,
                              Instant now) {
  const double share = static_cast<double>(keys.size()) / static_cast<double>(thread_count);
  if (thread_count == get_thread_count()) {
    std::vector<double> key_counts(thread_count);
    for (const std::uint64_t key : keys) ++key_counts[find_thread(key)];
    const double min_share = (std::ranges::max(key_counts) - area_margin) / max_area_ratio;
    const bool is_retained = now < planned_share_time_ + planned_share_retention;
    if (share >= min_share && (share >= planned_share_ || !is_retained)) {
      planned_share_ = share;
      planned_share_time_ = now;
    }
    if (share >= min_share || (is_retained && planned_share_ >= min_share)) return;
  }
  planned_share_ = share;
  planned_share_time_ = now;
  std::ranges::sort(keys);
  boundaries_.clear();
  const std::size_t tolerance = 1 + keys.size() / thread_count / 20;
  for (std::size_t index = 1; index < thread_count; ++index) {
    boundaries_.push_back(
        keys.empty() ? UINT64_MAX
                     : choose_boundary(keys, keys.size() * index / thread_count, tolerance));
  }
  std::ranges::sort(boundaries_);
}

// A thread's sessions count as equally costly, so it may take several divisions to find the costly.
bool ThreadAreas::divide_costs(std::span<const AreaCost> costs, Instant now) {
  double total_share = 0;
  double max_share = 0;
  for (const AreaCost& cost : costs) {
    total_share += cost.cpu_share;
    if (cost.keys.size() > 1) max_share = std::max(max_share, cost.cpu_share);
  }
  if (costs.size() != get_thread_count()) {
    cost_division_time_ = Instant::max();
    cost_retention_end_time_ = Instant::min();
    return false;
  }
  const bool is_unequal =
      max_share > saturated_cpu_share &&
      max_share * static_cast<double>(costs.size()) > max_cost_ratio * total_share;
  cost_division_time_ =
      is_unequal ? std::min(cost_division_time_, now + cost_division_delay) : Instant::max();
  if (now < cost_division_time_) {
    if (now >= cost_retention_end_time_) return false;
    if (total_share > min_retaining_cpu_share)
      cost_retention_end_time_ = now + planned_share_retention;
    return true;
  }

  std::vector<std::pair<std::uint64_t, double>> key_costs;
  total_share = 0;
  for (const AreaCost& cost : costs) {
    for (const std::uint64_t key : cost.keys)
      key_costs.emplace_back(key, cost.cpu_share / static_cast<double>(cost.keys.size()));
    if (!cost.keys.empty()) total_share += cost.cpu_share;
  }
  std::ranges::sort(key_costs);
  boundaries_.clear();
  double lower_share = 0;
  for (const auto& [key, share] : key_costs) {
    if (get_thread_count() < costs.size() &&
        (lower_share + share / 2) * static_cast<double>(costs.size()) >
            total_share * static_cast<double>(get_thread_count()))
      boundaries_.push_back(key);
    lower_share += share;
  }
  boundaries_.resize(costs.size() - 1, UINT64_MAX);
  cost_division_time_ = Instant::max();
  cost_retention_end_time_ = now + planned_share_retention;
  return true;
}

void ThreadCountPlanner::record_load(std::size_t session_count, const ThreadLoad& load,
                                     Instant now) {
  const double demand =
      static_cast<double>(session_count) / static_cast<double>(sessions_per_thread_);
  const auto count = static_cast<double>(thread_count_);
  const bool has_free_cpus = (thread_count_ + 1) * cpus_per_thread_ <= max_thread_count_;
  const bool is_busy =
      load.cpu_share > (has_free_cpus ? growth_cpu_share : contended_growth_cpu_share) &&
      demand >= min_occupancy * (count + 1);
  const bool has_long_rounds = has_free_cpus &&
                               load.round_duration > min_round_gain * (count + 1) &&
                               load.round_cpu_share >= min_round_cpu_share &&
                               demand >= min_occupancy_for_latency * (count + 1);
  const bool can_lengthen_rounds =
      load.round_duration * count < reduced_round_duration * (count - 1) ||
      demand < min_occupancy_for_latency * (count - 1);
  const bool has_spare_thread = can_lengthen_rounds && demand < reduced_occupancy * (count - 1) &&
                                load.cpu_share * count < reduced_cpu_share * (count - 1);
  growth_time_ =
      is_busy || has_long_rounds ? std::min(growth_time_, now + growth_delay) : Instant::max();
  reduction_time_ =
      has_spare_thread ? std::min(reduction_time_, now + reduction_delay) : Instant::max();

  std::size_t new_count = thread_count_;
  const bool expects_sessions = has_free_cpus && load.login_count >= min_mass_login_count &&
                                demand > mass_login_occupancy * count;
  if (now >= growth_time_ || expects_sessions) ++new_count;
  if (now >= reduction_time_) --new_count;
  const std::size_t min_count = (session_count + sessions_per_thread_ - 1) / sessions_per_thread_;
  new_count = std::min(std::max(new_count, min_count), max_thread_count_);
  if (load.round_cpu_share < starved_round_cpu_share)
    new_count = std::min(new_count, thread_count_);
  if (std::exchange(thread_count_, new_count) != new_count)
    growth_time_ = reduction_time_ = Instant::max();
}

}  // namespace nimbara::gateway
