// Players that act at random on whatever they see. Many of their actions race or are invalid.
#pragma once

#include "tests/simulator/workload_accounting.h"

namespace nimbara {

class RandomWorkload {
 public:
  // Logs in every character of `world`, and schedules their inputs.
  RandomWorkload(SimulatedCity& city, const CrowdedWorld& world);
  // Ends the moves and actions. Offline players still log in.
  void stop() { is_stopped_ = true; }
  [[nodiscard]] const WorkloadAccounting& get_accounting() const { return accounting_; }

 private:
  void schedule_input(const SimulatedCity::Player& player);
  void send_input(SimulatedPlayer& player);
  void send_move(SimulatedPlayer& player);
  void send_action(SimulatedPlayer& player);
  void send_privileged_action(SimulatedPlayer& player);
  void send_distant_action(SimulatedPlayer& player);
  void send_chat_action(SimulatedPlayer& player);
  void send_stack_action(SimulatedPlayer& player);
  void send_script_action(SimulatedPlayer& player,
                          std::span<const char* const> names = script_action_names);
  [[nodiscard]] Pose draw_destination();
  [[nodiscard]] std::uint64_t draw_target(const Client& client, proto::Kind kind);
  [[nodiscard]] std::uint64_t draw_item(const std::vector<HeldItem>& items);
  [[nodiscard]] std::uint64_t draw_below(std::uint64_t limit);

  Scheduler& scheduler_;
  const CrowdedWorld& world_;
  WorkloadAccounting accounting_;
  std::vector<std::uint64_t> characters_;
  std::vector<std::uint64_t> items_;
  std::vector<std::uint64_t> roots_;
  std::vector<std::uint64_t> carriers_;  // Vehicles and containers.
  bool is_dispersed_ = false;  // Players mostly leave the crowd, and act on distant objects.
  bool is_stopped_ = false;
};

}  // namespace nimbara
