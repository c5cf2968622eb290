// Divides the machine's cores between the system and the load generator.
#pragma once

#include <vector>

#include "operations/launcher/process_id.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

class CorePlan {
 public:
  // The sets are disjoint unless `available_cpus` has one element. Requested counts that exceed it
  // are scaled down in proportion, and absent ones share what is left.
  CorePlan(const Deployment& deployment, const std::vector<int>& available_cpus);

  [[nodiscard]] const std::vector<int>& get_system_cpus() const { return system_cpus_; }
  [[nodiscard]] const std::vector<int>& get_generator_cpus() const { return generator_cpus_; }
  [[nodiscard]] std::vector<int> get_process_cpus(ProcessId id) const;

 private:
  std::optional<int> cores_per_simulation_node_;
  std::vector<int> system_cpus_;
  std::vector<int> generator_cpus_;
};

struct GeneratorCores {
  std::vector<std::vector<int>> bot_thread_cpus;  // Disjoint; one element per thread.
  std::vector<int> harness_cpus;  // For proxies and status requests. Shared only if none is left.
};

// Two threads on one core would delay each other by a time slice.
[[nodiscard]] GeneratorCores divide_generator_cpus(const std::vector<int>& cpus,
                                                   std::size_t bot_count);

// Returns the CPUs on which the calling thread may run, with the hardware threads of each physical
// core next to each other.
[[nodiscard]] std::vector<int> get_available_cpus();

// Restricts the calling thread, and the threads that it starts, to `cpus` until its destruction.
class ScopedAffinity {
 public:
  explicit ScopedAffinity(const std::vector<int>& cpus);
  ~ScopedAffinity();
  ScopedAffinity(const ScopedAffinity&) = delete;
  ScopedAffinity& operator=(const ScopedAffinity&) = delete;

 private:
  std::vector<int> previous_cpus_;
};

}  // namespace nimbara::bench
