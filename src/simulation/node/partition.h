// One partition of a simulation node: its objects, its inputs and its clock.
#pragma once

#include <deque>

#include "simulation/clock/step_window.h"
#include "simulation/handoff/dormancy_planner.h"
#include "simulation/input/attack_queue.h"
#include "simulation/input/goods_queue.h"
#include "simulation/input/membership_queue.h"
#include "simulation/node/handoff_writer.h"
#include "simulation/scripts/script_cost_table.h"

namespace nimbara::simulation {

using MoveTable = std::map<ObjectId, proto::Input>;  // By character.

class Partition {
 public:
  Partition(SessionContext& context, PartitionId id);

  [[nodiscard]] bool has_object(ObjectId id) const { return store_.find(id) != nullptr; }
  // True when it is empty, outside the map, and has nothing to send.
  [[nodiscard]] bool is_obsolete() const;
  [[nodiscard]] proto::PartitionLoad get_load() const;
  // Returns whether the running definition has yet to take effect on one of its objects.
  [[nodiscard]] bool has_edit_work();
  [[nodiscard]] bool has_flushed_since(Sequence sequence) const {
    return writer_.has_flushed_since(sequence);
  }
  // Returns the poses of the online characters.
  [[nodiscard]] std::vector<Pose> collect_player_poses();

  void handle_map() { planner_.update_area(); }
  // Call it after a reload.
  void handle_scripts();
  // `objects` are whole groups with their contents, holders first. Takes their `moves`.
  void adopt_objects(std::vector<Object> objects, const proto::Grant& grant, MoveTable& moves);
  // Both return false if they concern no character of this partition.
  bool handle_input(proto::Input& input);
  void excuse_moves() { inputs_.excuse_moves(); }
  bool handle_target_reply(const proto::TargetReply& reply);
  // As in InputProcessor. Call poll after a series of turns.
  bool run_turn(ObjectId character) { return inputs_.run_turn(character); }
  void record_unreachable_target(ObjectId id) { inputs_.record_unreachable_target(id); }
  void handle_key_reply(const proto::KeyReply& reply) { scripts_.handle_key_reply(reply); }
  // The message's target is in this partition.
  void handle_message(const proto::Message& message);
  void handle_order(const proto::HandoffOrder& order);

  // Takes at most one step. Returns the time of the next work.
  [[nodiscard]] Instant poll();
  [[nodiscard]] bool has_script_work() const;
  void run_script_slice();

 private:
  void run_login_handlers(ObjectId character);
  void retry_handlers();
  void refresh_changed_roots();
  void refresh_scripts(const Object& root, CreationGate::Cause cause = CreationGate::Cause::change);
  void catch_up(std::vector<ObjectId> root_ids, Slot covered_slot);
  void take_overdue_steps(Slot last_slot);
  void poll_step(Instant now, Slot current_slot);
  [[nodiscard]] bool can_start_step();
  [[nodiscard]] Slot get_next_step_slot() const;
  // Returns Instant::max() if no early step is outstanding or allowed.
  [[nodiscard]] Instant get_early_step_time();
  void step_early();
  void finish_step();
  void obey_orders();
  void hand_off(std::span<const PlannedHandoff> handoffs);
  void seal_groups(std::span<const ObjectId> root_ids);
  void resume_unlocked_roots();
  void apply_membership_commands();
  void remove_root(ObjectId id);
  // For a root that is no longer in the store.
  void release_root(ObjectId id);

  SessionContext& context_;
  PartitionId id_;
  PartitionWriter writer_{context_, id_, std::bind_front(&Partition::seal_groups, this)};
  ObjectStore& store_ = writer_.get_store();
  ScriptSystem scripts_{context_, writer_};
  FieldUpdater& fields_ = scripts_.get_field_updater();
  InputProcessor inputs_{context_, writer_, scripts_};
  LoanSystem loans_{context_, writer_, inputs_, scripts_};
  HandoffPlanner planner_{context_, id_, writer_, inputs_, scripts_};
  MovementSystem movement_{context_, writer_, inputs_.get_controllers(), planner_};
  AttackQueue attacks_{context_, writer_, scripts_.get_messages()};
  GoodsQueue goods_{context_, scripts_.get_jobs()};
  MembershipQueue memberships_{context_, writer_, scripts_.get_jobs()};
  StepScheduler scheduler_;
  HandoffWriter handoffs_{context_, writer_, inputs_, scripts_, loans_, movement_, scheduler_};
  DormancyPlanner dormancy_{context_.environment, store_, scripts_};
  ScriptCostTable script_costs_{store_, scripts_.get_jobs().get_costs()};
  StepWindow window_;
  bool is_shedding_handlers_ = false;
};

}  // namespace nimbara::simulation
