#include "tools/harness/core_plan.h"

#include <fmt/core.h>
#include <sched.h>

#include <cmath>
#include <fstream>
#include <system_error>

namespace nimbara::bench {
namespace {

// Each thread wakes to read its sockets, so more threads than the bots need only cost CPU.
constexpr std::size_t bots_per_thread = 160;
// From this many CPUs on, one is left to the harness, whose time slices would delay
// the sends of a bot thread.
constexpr std::size_t min_cpu_count_for_harness_cpu = 8;

bool set_affinity(const std::vector<int>& cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  return ::sched_setaffinity(0, sizeof set, &set) == 0;
}

int get_first_sibling(int cpu) {
  std::ifstream file(
      fmt::format("/sys/devices/system/cpu/cpu{}/topology/thread_siblings_list", cpu));
  int sibling = 0;
  return file >> sibling ? sibling : cpu;
}

}  // namespace

CorePlan::CorePlan(const Deployment& deployment, const std::vector<int>& available_cpus)
    : cores_per_simulation_node_(deployment.cores_per_simulation_node),
      system_cpus_(available_cpus),
      generator_cpus_(available_cpus) {
  const int cpu_count = static_cast<int>(available_cpus.size());
  if (cpu_count < 2) return;
  int system_count = deployment.system_core_count.value_or(
      std::max(1, cpu_count - deployment.generator_core_count.value_or(cpu_count / 2)));
  int generator_count =
      deployment.generator_core_count.value_or(std::max(1, cpu_count - system_count));
  if (system_count + generator_count > cpu_count) {
    const double share = static_cast<double>(system_count) / (system_count + generator_count);
    system_count = std::clamp(static_cast<int>(std::lround(share * cpu_count)), 1, cpu_count - 1);
    generator_count = cpu_count - system_count;
  }
  system_cpus_.resize(system_count);
  generator_cpus_.erase(generator_cpus_.begin(), generator_cpus_.end() - generator_count);
}

std::vector<int> CorePlan::get_process_cpus(ProcessId id) const {
  if (id.role != Role::simulation || !cores_per_simulation_node_) return system_cpus_;
  const std::size_t count = std::min<std::size_t>(*cores_per_simulation_node_, system_cpus_.size());
  std::vector<int> cpus;
  cpus.reserve(count);
  for (std::size_t offset = 0; offset < count; ++offset) {
    cpus.push_back(system_cpus_[(id.index * count + offset) % system_cpus_.size()]);
  }
  return cpus;
}

GeneratorCores divide_generator_cpus(const std::vector<int>& cpus, std::size_t bot_count) {
  const std::size_t max_thread_count =
      cpus.size() - (cpus.size() >= min_cpu_count_for_harness_cpu ? 1 : 0);
  const std::size_t thread_count =
      std::min((bot_count + bots_per_thread - 1) / bots_per_thread, max_thread_count);
  const auto cpus_per_thread = std::max<std::ptrdiff_t>(1, cpus.size() / (thread_count + 1));
  GeneratorCores cores;
  auto end = cpus.end();
  for (std::size_t index = 0; index < thread_count; ++index, end -= cpus_per_thread) {
    cores.bot_thread_cpus.emplace_back(end - cpus_per_thread, end);
  }
  cores.harness_cpus.assign(cpus.begin(), end == cpus.begin() ? cpus.end() : end);
  return cores;
}

std::vector<int> get_available_cpus() {
  cpu_set_t set{};
  if (::sched_getaffinity(0, sizeof set, &set) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_getaffinity");
  }
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  std::ranges::stable_sort(cpus, {}, get_first_sibling);
  return cpus;
}

ScopedAffinity::ScopedAffinity(const std::vector<int>& cpus)
    : previous_cpus_(get_available_cpus()) {
  if (!set_affinity(cpus)) {
    throw std::system_error(errno, std::generic_category(), "sched_setaffinity");
  }
}

ScopedAffinity::~ScopedAffinity() { set_affinity(previous_cpus_); }

}  // namespace nimbara::bench
