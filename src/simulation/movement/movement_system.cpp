#include "simulation/movement/movement_system.h"

#include <algorithm>

#include "game/actions/loans.h"
#include "game/actions/login.h"
#include "game/actions/presence_queue.h"
#include "game/space/speed.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/packed_moves.h"
#include "simulation/feed/ghost_feed.h"

namespace nimbara::simulation {
namespace {

constexpr std::size_t prefetch_distance = 32;

// A report only chooses the direction of each step, so no rate of reports gains speed. One from
// before a teleport is too far away, and stops the character.
bool is_report_plausible(double distance, std::uint32_t speed_mm_per_s) {
  return to_meters(distance) <= speed_mm_per_s / 1000.0 * to_seconds(game::max_report_lead);
}

Vector3 get_move_vector(const proto::Input::Move& move, const Pose& pose, std::uint32_t tick_hz) {
  if (!move.has_position()) {
    return game::scale_vector(
        game::limit_length(from_proto(move.velocity_mm_per_s()), game::max_driving_speed_mm_per_s),
        game::get_step_length(1, tick_hz));
  }
  const Vector3 position = from_proto(move.position());
  const bool is_plausible =
      InstanceId{move.instance()} == pose.instance &&
      is_report_plausible(get_distance(pose.position, position), game::max_driving_speed_mm_per_s);
  return is_plausible ? position - pose.position : Vector3{};
}

}  // namespace

MovementSystem::MovementSystem(SessionContext& context, PartitionWriter& writer,
                               ControllerTable& controllers, HandoffPlanner& planner)
    : context_(context),
      writer_(writer),
      store_(writer.get_store()),
      controllers_(controllers),
      planner_(planner) {}

void MovementSystem::adopt_root(const Object& root, Slot covered_slot, bool is_advanced) {
  get_state(root) = {.is_advanced = is_advanced, .covered_slot = covered_slot};
  for (IndexSet* indexes : {&npcs_, &late_npcs_}) indexes->erase_index(store_.get_index(root));
  refresh_root(root);
}

void MovementSystem::refresh_root(const Object& root) {
  get_state(root).discard_plan();
  if (!root.has_pose) return;
  get_state(root).is_stopped = game::get_public_state(*root.data).is_frozen() ||
                               (root.is_lent() && game::is_stopped_by_loan(*root.data)) ||
                               game::has_full_presence_queue(root);
  const proto::Kind kind = game::get_kind(root);
  if (game::is_npc(kind)) {
    add_npc(root);
  } else if (kind != proto::KIND_PLAYER_CHARACTER && root.pose.velocity != Vector3{}) {
    driverless_ids_.push_back(root.id);
  }
}

void MovementSystem::release_root(ObjectId id) {
  writer_.get_obstacles().refresh_root(id);
  suspended_ids_.erase(id);
}

std::map<Slot, std::vector<ObjectId>> MovementSystem::take_resumed_roots() {
  std::map<Slot, std::vector<ObjectId>> root_ids;
  std::erase_if(suspended_ids_, [&](ObjectId id) {
    const Object& root = store_.get(id);
    const game::Steering steering = game::find_steering(store_, root);
    if (steering.root != id) return true;  // It follows another root by now.
    members_ = store_.collect_group(root);
    if (!steer_by_command(steering)) return false;
    root_ids[get_state(root).covered_slot].push_back(id);
    return true;
  });
  return root_ids;
}

Slot MovementSystem::get_covered_slot(const Object& root) {
  const RootState& state = get_state(root);
  return std::max(state.covered_slot, state.early_slot == early_slot_ ? *early_slot_ : Slot{});
}

void MovementSystem::step_early(Slot slot) {
  start_pass(proto::BATCH_EARLY_STEP);
  late_npcs_ = {};
  writer_.send_early_batch(slot, [&](Tick tick) {
    step_npcs(npcs_, slot, tick);
    write_rows();
  });
  early_slot_ = slot;
}

void MovementSystem::step_all(Slot previous_slot, Slot slot) {
  start_pass(proto::BATCH_STEP);
  previous_slot_ = previous_slot;
  step_npcs(early_slot_ ? late_npcs_ : npcs_, slot, std::nullopt);
  early_slot_.reset();
  for (auto& [id, controller] : controllers_) {
    Object& character = store_.get(id);
    if (character.layers != 0) {
      step_group(character, slot);
    } else if (!game::is_logged_out(character)) {
      save_motion(character, controller, game::decode_motion(character), slot);
    }
  }
  for (const ObjectId id : std::exchange(driverless_ids_, {})) {
    const Object* root = store_.find(id);
    if (root == nullptr) continue;
    step_group(*root, slot);
    if (get_state(*root).covered_slot >= slot) driverless_ids_.push_back(id);
  }
  write_rows();
}

void MovementSystem::step_roots(std::span<const ObjectId> root_ids, Slot slot) {
  start_pass(proto::BATCH_CATCH_UP);
  previous_slot_ = Slot{to_number(slot) - 1};
  for (const ObjectId id : root_ids) {
    const Object& root = store_.get(id);
    if (root.layers != 0) step_group(root, slot);
  }
  write_rows();
}

MovementSystem::RootState& MovementSystem::get_state(const Object& root) {
  const ObjectIndex index = store_.get_index(root);
  if (index >= states_.size()) states_.resize(store_.get_elements().size());
  return states_[index];
}

void MovementSystem::start_pass(proto::BatchType type) {
  encoder_.start_step(type, to_number(context_.outbox.get_last_sequence()));
  ++pass_;
  const std::uint64_t version = context_.definition.version();
  if (std::exchange(definition_version_, version) == version) return;
  for (RootState& state : states_) state.discard_plan();
}

void MovementSystem::add_npc(const Object& npc) {
  get_state(npc).npc_id = npc.id;
  npcs_.insert_index(store_.get_index(npc));
  late_npcs_.insert_index(store_.get_index(npc));
}

[[gnu::always_inline]] inline void MovementSystem::continue_leg(Object& npc, ObjectIndex index) {
  if (npc.pose.velocity == Vector3{}) return;
  encoder_.add_row(index, {npc.id, npc.epoch}, npc.pose);
  npc.pose.position = npc.pose.position + npc.pose.velocity;
  planner_.check_position(npc);
}

[[gnu::always_inline]] inline bool MovementSystem::continue_weaving(Object& npc,
                                                                    ObjectIndex index) {
  const game::Leg leg = game::weave_along(context_.terrain, npc, courses_[index]);
  if (leg.step_count == 0) return false;
  Pose& pose = npc.pose;
  encoder_.add_row(index, {npc.id, npc.epoch}, pose);
  // It repeats an unchanged heading, because a column with every row needs no row indexes.
  encoder_.set_steering(index, leg.velocity - pose.velocity, leg.heading);
  pose = {pose.instance, pose.position + leg.velocity, leg.velocity, leg.heading};
  planner_.check_position(npc);
  return true;
}

void MovementSystem::keep_plan(const Object& npc, const game::Leg& leg) {
  RootState& state = get_state(npc);
  state.leg_step_count = std::max(leg.step_count, 1U) - 1;
  state.is_weaving = leg.course.weave_degrees > 0 && !leg.has_route_changed;
  if (!state.is_weaving) return;
  courses_.resize(states_.size());
  courses_[store_.get_index(npc)] = leg.course;
}

// The hot loop: nearly every iteration continues a leg or a course.
void MovementSystem::step_npcs(const IndexSet& indexes, Slot slot, std::optional<Tick> early_tick) {
  const std::span<Object> objects = store_.get_elements();
  indexes.visit_indexes([&](ObjectIndex index) {
    // Other processes evict the objects between two steps.
    const std::size_t upcoming = std::min(index + prefetch_distance, states_.size() - 1);
    __builtin_prefetch(&objects[upcoming].id);
    __builtin_prefetch(&objects[upcoming].pose.heading);
    __builtin_prefetch(&states_[upcoming]);
    Object& npc = objects[index];
    RootState& state = states_[index];
    if (npc.id != state.npc_id) return npcs_.erase_index(index);
    if (state.last_pass == pass_ || state.early_slot == early_slot_) [[unlikely]] {
      // It has stepped: early, or with its group.
    } else if (state.leg_step_count > 0) [[likely]] {
      state.last_pass = pass_;
      --state.leg_step_count;
      continue_leg(npc, index);
    } else if (state.is_weaving && continue_weaving(npc, index)) {
      state.last_pass = pass_;
    } else if (early_tick && !(npc.data->links().empty() && writer_.can_change_early(npc.id))) {
      return late_npcs_.insert_index(index);
    } else if (step_group(npc, slot)) {
      npcs_.erase_index(index);
    }
    if (early_tick) {
      npc.tick = *early_tick;
      state.early_slot = slot;
    }
  });
}

bool MovementSystem::step_group(const Object& member, Slot slot) {
  if (get_state(member).last_pass == pass_) return false;
  if (member.data->links().empty()) {
    members_.assign(1, member.id);
  } else {
    members_ = store_.collect_group(member);
  }
  for (const ObjectId id : members_) {
    RootState& state = get_state(store_.get(id));
    state.last_pass = pass_;
    if (state.covered_slot <= slot && std::exchange(state.is_advanced, false))
      state.covered_slot = slot;
  }
  const game::Steering steering = game::find_steering(store_, member);
  const Object& root = store_.get(steering.root);
  RootState& state = get_state(root);
  if (state.covered_slot >= slot) return false;
  const std::optional<Motion> motion = is_suspended(root) ? std::nullopt : steer_group(steering);
  if (!motion) {
    if (suspended_ids_.insert(root.id).second) state.covered_slot = Slot{to_number(slot) - 1};
    return false;
  }

  for (const ObjectId id : members_) {
    if (const auto entry = controllers_.find(id); entry != controllers_.end()) {
      move_character(store_.get(id), entry->second, *motion, id == steering.driver, slot);
    } else {
      move_member(store_.get(id), *motion);
    }
  }
  return motion->has_route_ended;
}

bool MovementSystem::load_doors(Vector3 displacement) {
  if (displacement == Vector3{}) return true;
  bool is_ready = true;
  for (const ObjectId id : members_) {
    const Pose& pose = store_.get(id).pose;
    is_ready &= context_.ghost_feed.load_doors(pose, pose.position + displacement);
  }
  return is_ready;
}

game::CharacterMotion MovementSystem::get_motion(const Object& character,
                                                 const Controller& controller) const {
  game::CharacterMotion motion = game::decode_motion(character);
  if (!controller.unapplied_move) return motion;
  const proto::Input::Move& move = controller.unapplied_move->move();
  motion.vector = get_move_vector(move, character.pose, context_.definition.tick_hz());
  motion.is_report = move.has_position();
  motion.move_age = 0;
  return motion;
}

std::optional<MovementSystem::Motion> MovementSystem::steer_group(const game::Steering& steering) {
  if (std::ranges::any_of(members_, [&](ObjectId id) {
        return get_state(store_.get(id)).is_stopped || writer_.get_joining_ids().contains(id);
      })) {
    return Motion{.has_route_ended = members_.size() == 1};
  }
  return game::is_npc(game::get_kind(store_.get(steering.root))) ? steer_by_route(steering.root)
                                                                 : steer_by_command(steering);
}

std::optional<MovementSystem::Motion> MovementSystem::steer_by_command(
    const game::Steering& steering) {
  const auto entry = controllers_.find(steering.driver);
  if (entry == controllers_.end() || entry->second.is_restrained) return Motion{};
  const Controller& controller = entry->second;
  const Object& driver = store_.get(steering.driver);
  const game::CharacterMotion command = get_motion(driver, controller);
  std::uint32_t max_speed = game::max_driving_speed_mm_per_s;
  if (steering.root == steering.driver) {
    max_speed = std::clamp(command.momentum_step_count > 0 ? controller.momentum_mm_per_s : 0,
                           game::max_walking_speed_mm_per_s, max_speed);
  }
  Motion motion{.driver_command = command};
  if (const auto& input = controller.unapplied_move;
      input && input->move().heading() != unchanged_heading) {
    motion.heading = input->move().heading();
  }
  Vector3 vector = command.vector;
  for (const ObjectId id : members_) {
    vector = context_.terrain.clip_climb(store_.get(id).pose.position, vector);
  }
  if (command.is_report && !is_report_plausible(get_distance({}, vector), max_speed)) return motion;
  const Vector3 displacement =
      game::limit_length(vector, game::get_step_length(max_speed, context_.definition.tick_hz()));
  if (!load_doors(displacement)) return std::nullopt;
  motion.displacement = clip_motion(displacement, /*is_blocked_by_doors=*/true);
  return motion;
}

MovementSystem::Motion MovementSystem::steer_by_route(ObjectId npc_id) {
  const Object& npc = store_.get(npc_id);
  proto::ServerState state = game::get_server_state(*npc.data);
  game::Leg leg =
      game::plan_leg(context_.terrain, context_.definition.tick_hz(), npc, *state.mutable_route());
  Motion motion{leg.velocity, leg.heading, leg.step_count == 0};
  if (members_.size() == 1) {
    keep_plan(npc, leg);
  } else {
    // The leg is clear only for the NPC itself, so a group plans every step.
    motion.displacement = clip_motion(leg.velocity, /*is_blocked_by_doors=*/false);
    if (motion.displacement != leg.velocity) {
      game::advance_route(*state.mutable_route());
      leg.has_route_changed = true;
    }
  }
  if (leg.has_route_changed) {
    writer_.run_transaction(npc_id, "waypoint", [&](game::Transaction& transaction) {
      transaction.set_state(npc_id, state);
    });
  }
  return motion;
}

// Returns the displacement that every member can make.
Vector3 MovementSystem::clip_motion(Vector3 displacement, bool is_blocked_by_doors) {
  if (displacement == Vector3{}) return {};
  boxes_.clear();
  const auto add_box = [&](ObjectId /*id*/, const game::Box& box) { boxes_.push_back(box); };
  for (const ObjectId id : members_) {
    const Pose& pose = store_.get(id).pose;
    displacement = context_.terrain.clip_to_bounds(pose.position, displacement);
    context_.terrain.get_buildings().visit_boxes(pose, displacement, add_box);
    if (is_blocked_by_doors) writer_.get_obstacles().visit_doors(pose, displacement, add_box);
  }
  return game::clip_displacement(displacement, boxes_);
}

void MovementSystem::move_member(Object& member, const Motion& motion,
                                 std::uint64_t move_sequence_increase,
                                 const std::optional<Posture>& posture) {
  MovementRow row{member.id, member.epoch, motion.displacement - member.pose.velocity};
  if (motion.heading != member.pose.heading) row.heading = motion.heading;
  row.move_sequence_increase = move_sequence_increase;
  if (posture != member.posture) row.posture = posture;
  const bool stays_still = motion.displacement == Vector3{} && member.pose.velocity == Vector3{};
  if (stays_still && !row.heading && row.move_sequence_increase == 0 && !row.posture) return;
  encoder_.add_row(store_.get_index(member), {member.id, member.epoch}, member.pose);
  encoder_.set_changes(store_.get_index(member), row);
  apply_movement(row, member.tick, member);
  planner_.check_position(member);
}

void MovementSystem::move_character(Object& character, Controller& controller, const Motion& motion,
                                    bool is_driver, Slot slot) {
  game::CharacterMotion command = is_driver && motion.driver_command
                                      ? *motion.driver_command
                                      : get_motion(character, controller);
  const std::optional<proto::Input> move = std::exchange(controller.unapplied_move, {});
  std::optional<Posture> posture;
  if (move && move->move().has_posture()) posture = from_proto(move->move().posture());
  move_member(character, motion, move ? move->move().sequence() - character.last_move_sequence : 0,
              posture);
  if (command.is_report)
    command.vector = is_driver ? command.vector - motion.displacement : Vector3{};
  // move_age stays 0 while each step has a new move.
  if (!move) ++command.move_age;
  if (command.move_age + 1 >= game::move_timeout_step_count) command.vector = {};
  if (command.momentum_step_count > 0) --command.momentum_step_count;
  save_motion(character, controller, command, slot);
}

// Skipped slots count as at most one second, so a stall logs nobody out.
void MovementSystem::save_motion(Object& character, Controller& controller,
                                 game::CharacterMotion motion, Slot slot) {
  const std::uint64_t tick_hz = context_.definition.tick_hz();
  if (std::exchange(controller.has_new_input, false)) {
    motion.silent_second_count = 0;
  } else if (to_number(slot) / tick_hz != to_number(previous_slot_) / tick_hz) {
    ++motion.silent_second_count;
  }
  const MotionState state = game::encode_motion(motion, character.pose);
  if (std::exchange(character.motion_state, state) != state) {
    motion_rows_.push_back({character.id, character.epoch, state});
  }
}

void MovementSystem::write_rows() {
  writer_.get_batch().set_movement(encoder_.finish_step());
  *writer_.get_batch().mutable_motion_states() = encode_motion_states(motion_rows_);
  motion_rows_.clear();
}

}  // namespace nimbara::simulation
