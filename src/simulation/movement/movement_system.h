// Moves the objects of one partition, and writes their movement rows.
#pragma once

#include <set>

#include "game/actions/coupling.h"
#include "game/space/level_body.h"
#include "game/space/motion.h"
#include "game/space/route.h"
#include "game/space/speed_limit.h"
#include "game/transaction/constants.h"
#include "protocol/codec/step_encoder.h"
#include "simulation/handoff/handoff_planner.h"
#include "simulation/movement/geometry_budget.h"
#include "simulation/movement/index_set.h"

namespace nimbara::simulation {

// A step visits only characters, NPCs that have somewhere to go, and objects that just lost their
// driver. It depends only on saved state and unapplied moves; all other members are caches.
class MovementSystem {
 public:
  MovementSystem(SessionContext& context, PartitionWriter& writer, ControllerTable& controllers,
                 HandoffPlanner& planner);

  // The root takes no step up to `covered_slot`, which its previous owner has simulated. If
  // `is_advanced`, it omits one step even if the partition skips `covered_slot`.
  void adopt_root(const Object& root, Slot covered_slot, bool is_advanced);
  // A group that a player steers takes no step until the doors on its path are loaded. `root` is
  // the group's steering root.
  [[nodiscard]] bool is_suspended(const Object& root) const {
    return suspended_ids_.contains(root.id);
  }
  // Ends the suspensions whose cause is gone. Returns their roots by covered slot.
  [[nodiscard]] std::map<Slot, std::vector<ObjectId>> take_resumed_roots();
  // Call it after a transaction has created or changed a root.
  void refresh_root(const Object& root);
  // Call it when a root gets a position other than by a step. That may be on a level that the node
  // has yet to load, so its group stands still until then.
  void require_terrain(const Object& root);
  void release_root(ObjectId id);
  // Returns the `covered_slot` of the root's adoption, the slot that it has stepped early, or the
  // last slot before its suspension.
  [[nodiscard]] Slot get_covered_slot(const Object& root);

  [[nodiscard]] bool can_step_early() const { return !early_slot_ && !npcs_.is_empty(); }
  // Sends the step of the uncoupled NPCs as a batch of its own. The next step_all omits them.
  void step_early(Slot slot);

  // Both add the slices of one step to the writer's batch.
  void step_all(Slot previous_slot, Slot slot);
  void step_roots(std::span<const ObjectId> root_ids, Slot slot);

 private:
  struct RootState {
    // Steps for which plan_leg would return a free NPC's current velocity. 0 for every other root.
    std::uint32_t leg_step_count = 0;
    bool is_weaving = false;          // A free NPC whose element of courses_ matches its route.
    bool is_stopped = false;          // Frozen, or stopped by a loan or a full presence queue.
    bool is_wrecked = false;          // An NPC without health, which others can still move.
    bool is_advanced = false;         // From adopt_root until it has omitted that step.
    bool is_resting = false;          // On a level, a step without a command changes nothing.
    bool is_position_tested = false;  // By mark_reachable_members, since the root's last move.
    std::uint64_t last_pass = 0;      // The latest call of step_all or step_roots that visited it.
    ObjectId npc_id{};  // The id of the latest add_npc. Another object may have its index by now.
    Slot covered_slot{};
    Slot early_slot{};  // The slot of the latest step_early that moved it.

    void discard_plan() {
      leg_step_count = 0;
      is_weaving = false;
      is_resting = false;
      is_position_tested = false;
    }
  };
  struct Motion {
    Vector3 displacement;
    std::optional<std::uint16_t> heading;
    bool has_route_ended = false;
    std::optional<game::CharacterMotion> driver_command;  // From get_motion, if it has steered.
    // The step of the steering root, on a level.
    std::optional<game::BodyStep> body_step;
    bool is_resting = false;
  };

  [[nodiscard]] RootState& get_state(const Object& root);
  void start_pass(proto::BatchType type, Slot slot);
  void start_step(Slot previous_slot, Slot slot);
  void add_npc(const Object& npc);
  void continue_leg(Object& npc, ObjectIndex index);
  // Returns false if the step needs the whole route.
  bool continue_weaving(Object& npc, ObjectIndex index);
  void keep_plan(const Object& npc, const game::Leg& leg);
  // `early_tick` is set if step_early calls it.
  void step_npcs(const IndexSet& indexes, Slot slot, std::optional<Tick> early_tick);
  // Returns true if the group follows a route that has ended.
  bool step_group(const Object& member, Slot slot);
  // For a group that stands on a level; see game/transaction/reachable_position.h. One call tests
  // one position.
  void mark_reachable_members(const Object& steering_root);
  // Returns whether the node has the doors that can block `displacement` for a member.
  [[nodiscard]] bool load_doors(Vector3 displacement);
  // Returns the saved motion, with the effect of the unapplied move.
  [[nodiscard]] game::CharacterMotion get_motion(const Object& character,
                                                 const Controller& controller) const;
  // Both return nothing if the step must wait for doors.
  [[nodiscard]] std::optional<Motion> steer_group(const game::Steering& steering);
  [[nodiscard]] std::optional<Motion> steer_by_command(const game::Steering& steering);
  // Returns how far the group must rise to stand on the ground, if an edit has raised the floor
  // above it.
  [[nodiscard]] std::int32_t get_floor_depth(const Object& steering_root) const;
  // Both complete `motion`, which has the driver's command, if any.
  [[nodiscard]] std::optional<Motion> steer_among_boxes(Motion motion, game::SpeedLimit limit);
  [[nodiscard]] std::optional<Motion> steer_on_level(const game::Steering& steering, Motion motion,
                                                     game::SpeedLimit limit);
  [[nodiscard]] bool has_level(const Object& root) const {
    return context_.terrain.find_level(root.pose.instance) != nullptr;
  }
  [[nodiscard]] Motion steer_by_route(ObjectId npc_id);
  // Shortens the horizontal components that would take a member out of the city's bounds.
  [[nodiscard]] Vector3 clip_to_area(Vector3 displacement) const;
  [[nodiscard]] Vector3 clip_motion(Vector3 displacement, bool is_blocked_by_doors);
  void move_member(Object& member, const Motion& motion, std::uint64_t move_sequence_increase = 0,
                   const std::optional<Posture>& posture = {});
  void move_character(Object& character, Controller& controller, const Motion& motion,
                      const game::Steering& steering);
  void save_motion(Object& character, Controller& controller, game::CharacterMotion motion);
  void save_motion_state(Object& root, MotionState state);
  void write_rows();

  SessionContext& context_;
  PartitionWriter& writer_;
  ObjectStore& store_;
  ControllerTable& controllers_;
  HandoffPlanner& planner_;
  StepEncoder encoder_;
  GeometryBudget geometry_budget_{context_.step_duration};
  std::vector<MotionStateRow> motion_rows_;

  std::uint64_t pass_ = 0;
  std::uint64_t definition_version_ = 0;  // That the legs were planned for.
  Slot slot_{};                           // The slot of the running step.
  bool has_second_begun_ = false;      // On the world clock, since the step before the running one.
  std::optional<Slot> early_slot_;     // From step_early until the next step_all.
  std::vector<RootState> states_;      // By ObjectIndex.
  std::vector<game::Course> courses_;  // By ObjectIndex; empty until an NPC weaves.
  IndexSet npcs_;                      // Those with a route. The next step drops outdated indexes.
  IndexSet late_npcs_;  // Those that the latest step_early omitted, or that were added since.
  std::set<ObjectId> suspended_ids_;
  // The SessionContext::terrain_version that a root waits for.
  std::map<ObjectId, std::uint64_t> awaited_terrain_versions_;
  std::vector<ObjectId> driverless_ids_;  // Roots that may need a row that stops them, or may fall.

  // Buffers for the group that step_group is moving.
  std::vector<ObjectId> members_;
  std::vector<game::Box> boxes_;
};

}  // namespace nimbara::simulation
