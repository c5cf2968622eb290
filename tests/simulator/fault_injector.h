// Draws faults at random, and undoes them.
#pragma once

#include <map>

#include "tests/simulator/simulated_city.h"

namespace nimbara {

// Crashes, pauses and partitions overlap without limit. Faults that lose a replica's data or change
// the membership start only while every replica of the shard is healthy, as the fault model
// requires.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCity& city);

  // Injects one fault, and schedules its end.
  void inject_fault();
  // Ends every fault, and restarts every process that is down.
  void heal();
  // Returns one line per fault, with its time.
  [[nodiscard]] const std::string& get_description() const { return description_; }
  // Returns the errors with which processes stopped although no fault was injected into them.
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  using Replica = SimulatedCity::Replica;

  void kill_server();
  void cut_power(const std::vector<SimulatedHost*>& hosts);
  void pause_server();
  void delay_stage();
  void shut_down_server();
  void partition_network();
  void slow_down_server();
  void start_slow_episode();
  void limit_leader_cpu();
  void fail_disk();
  void lose_disk();
  void change_membership();
  void fail_leadership_transfer();
  void stop_shard();
  void partition_shards();

  void block_directions(const SimulatedHost& host, const SimulatedHost& peer,
                        std::uint64_t directions);
  void block_direction(const SimulatedHost& source, const SimulatedHost& destination);
  void heal_network();
  void schedule_undo(std::function<void()> undo);
  void schedule_restart(SimulatedHost& host);
  void restart_server(SimulatedHost& host);
  void describe_fault(std::string_view fault, const SimulatedHost& host);
  [[nodiscard]] std::vector<SimulatedHost*> list_servers() const;
  [[nodiscard]] SimulatedHost& draw_server();
  [[nodiscard]] ShardId draw_shard();
  [[nodiscard]] std::vector<Replica*> list_replicas(ShardId shard) const;
  [[nodiscard]] Replica& draw_replica();
  [[nodiscard]] Replica* find_replica(const SimulatedHost& host) const;
  template <typename Container>
  [[nodiscard]] auto& draw_element(Container& container) {
    return container[scheduler_.draw_number() % container.size()];
  }
  [[nodiscard]] bool draw_chance(std::uint64_t denominator);

  SimulatedCity& city_;
  Scheduler& scheduler_;
  std::map<std::string, std::unique_ptr<storage::MemoryFileSystem>> old_disks_;
  std::set<std::string> failing_disks_;
  std::string description_;
  std::vector<std::string> violations_;
};

}  // namespace nimbara
