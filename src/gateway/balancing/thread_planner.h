// Chooses the number of a gateway's threads, and their areas; see journal/gateway-threads.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/time.h"

namespace nimbara::gateway {

struct AreaCost {
  std::span<const std::uint64_t> keys;  // Of one thread's sessions.
  double cpu_share = 0;
};

// Ranges of the keys of protocol/codec/area_keys.h. Each thread serves one.
class ThreadAreas {
 public:
  [[nodiscard]] std::size_t get_thread_count() const { return boundaries_.size() + 1; }
  [[nodiscard]] std::size_t find_thread(std::uint64_t key) const;
  // Gives each of `thread_count` threads an equal share of `keys`, unless the present areas are
  // that many and none is much larger than a share is or recently was. So clients that leave the
  // gateway and return move no other session.
  void divide_keys(std::vector<std::uint64_t> keys, std::size_t thread_count, Instant now);
  // Gives each thread an equal share of the CPU time instead, if one stays saturated beside threads
  // with room. `costs` has one element per thread. Returns true while the load needs those areas,
  // which divide_keys would undo.
  [[nodiscard]] bool divide_costs(std::span<const AreaCost> costs, Instant now);

 private:
  Instant cost_division_time_ = Instant::max();  // When, if the load stays as it is.
  Instant cost_retention_end_time_ = Instant::min();
  std::vector<std::uint64_t> boundaries_;  // The lowest key of each thread but the first.
  double planned_share_ =
      0;  // The highest recent number of keys per thread, in nearly equal areas.
  Instant planned_share_time_;
};

// The load of the busiest thread in each respect.
struct ThreadLoad {
  double cpu_share = 0;
  Duration round_duration{};    // Per slot.
  double round_cpu_share = 1;   // The lowest one.
  std::size_t login_count = 0;  // Sessions that wait for their login.
};

// Each thread has its own mirror and links, so the count is the lowest that the load allows.
class ThreadCountPlanner {
 public:
  // The parameters are those of GatewayOptions.
  ThreadCountPlanner(std::size_t max_thread_count, std::size_t sessions_per_thread,
                     std::size_t cpus_per_thread = 1)
      : max_thread_count_(max_thread_count),
        sessions_per_thread_(sessions_per_thread),
        cpus_per_thread_(cpus_per_thread) {}

  // Call it a few times per second.
  void record_load(std::size_t session_count, const ThreadLoad& load, Instant now);
  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }

 private:
  std::size_t max_thread_count_;
  std::size_t sessions_per_thread_;
  std::size_t cpus_per_thread_;
  std::size_t thread_count_ = 1;
  // When the count changes by one, if the load stays as it is.
  Instant growth_time_ = Instant::max();
  Instant reduction_time_ = Instant::max();
};

}  // namespace nimbara::gateway
