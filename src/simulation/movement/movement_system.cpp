#include "simulation/movement/movement_system.h"

#include <algorithm>

#include "game/actions/health.h"
#include "game/actions/loans.h"
#include "game/actions/login.h"
#include "game/actions/presence_queue.h"
#include "game/space/raycast.h"
#include "game/space/speed.h"
#include "game/space/terrain_version.h"
#include "game/transaction/objects.h"
#include "game/transaction/reachable_position.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/packed_moves.h"
#include "simulation/feed/ghost_feed.h"
#include "simulation/movement/violation_reporter.h"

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

// `move` is the one that the step takes, if any. A report from another instance precedes a
// teleport.
game::BodyCommand make_body_command(const Object& driver, const game::CharacterMotion& motion,
                                    const proto::Input::Move* move) {
  using enum game::BodyCommand::Type;
  if (move != nullptr && move->has_position()) {
    if (InstanceId{move->instance()} != driver.pose.instance) return {};
    return {report, from_proto(move->position()) - driver.pose.position};
  }
  if (move == nullptr && (motion.is_report || motion.vector == Vector3{})) return {};
  return {velocity, motion.vector,
          move != nullptr && move->jump_sequence() > driver.last_move_sequence};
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
  require_terrain(root);
  refresh_root(root);
}

void MovementSystem::require_terrain(const Object& root) {
  const std::uint64_t version = game::get_required_terrain_version(context_.definition, root);
  awaited_terrain_versions_.erase(root.id);
  if (version > context_.terrain_version) awaited_terrain_versions_[root.id] = version;
}

void MovementSystem::refresh_root(const Object& root) {
  get_state(root).discard_plan();
  if (!root.has_pose) return;
  // It may have left a group that awaits a level.
  if (const std::uint64_t version = game::get_saved_terrain_version(context_.definition, root);
      version > context_.terrain_version)
    awaited_terrain_versions_.try_emplace(root.id, version);
  const proto::PublicState public_state = game::get_public_state(*root.data);
  get_state(root).is_stopped = public_state.is_frozen() ||
                               (root.is_lent() && game::is_stopped_by_loan(*root.data)) ||
                               game::has_full_presence_queue(root);
  const proto::Kind kind = game::get_kind(root);
  if (game::is_npc(kind)) {
    get_state(root).is_wrecked = game::get_health(public_state) == 0;
    add_npc(root);
  } else if ((kind != proto::KIND_PLAYER_CHARACTER && root.pose.velocity != Vector3{}) ||
             (kind == proto::KIND_PLAYER_VEHICLE &&
              (has_level(root) || root.pose.position.z < 0))) {
    driverless_ids_.push_back(root.id);
  }
}

void MovementSystem::release_root(ObjectId id) {
  writer_.get_obstacles().refresh_root(id);
  writer_.get_pose_history().release_root(id);
  suspended_ids_.erase(id);
  awaited_terrain_versions_.erase(id);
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
  start_pass(proto::BATCH_EARLY_STEP, slot);
  late_npcs_ = {};
  writer_.send_early_batch(slot, [&](Tick tick) {
    step_npcs(npcs_, slot, tick);
    write_rows();
  });
  early_slot_ = slot;
}

void MovementSystem::step_all(Slot previous_slot, Slot slot) {
  start_pass(proto::BATCH_STEP, slot);
  start_step(previous_slot, slot);
  writer_.get_pose_history().record_step(slot);
  step_npcs(early_slot_ ? late_npcs_ : npcs_, slot, std::nullopt);
  const std::optional<Slot> early_slot = std::exchange(early_slot_, std::nullopt);
  for (auto& [id, controller] : controllers_) {
    Object& character = store_.get(id);
    if (character.layers != 0) {
      step_group(character, slot);
    } else if (!game::is_logged_out(character)) {
      save_motion(character, controller, game::decode_motion(character));
    }
  }
  std::ranges::sort(driverless_ids_);
  driverless_ids_.erase(std::unique(driverless_ids_.begin(), driverless_ids_.end()),
                        driverless_ids_.end());
  for (const ObjectId id : std::exchange(driverless_ids_, {})) {
    const Object* root = store_.find(id);
    // An NPC may be among them, and may have stepped early.
    if (root == nullptr || get_state(*root).early_slot == early_slot) continue;
    step_group(*root, slot);
    if (get_state(*root).covered_slot >= slot || is_suspended(*root)) driverless_ids_.push_back(id);
  }
  write_rows();
}

void MovementSystem::step_roots(std::span<const ObjectId> root_ids, Slot slot) {
  start_pass(proto::BATCH_CATCH_UP, slot);
  start_step(Slot{to_number(slot) - 1}, slot);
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

void MovementSystem::start_pass(proto::BatchType type, Slot slot) {
  slot_ = slot;
  encoder_.start_step(type, to_number(context_.outbox.get_last_sequence()));
  ++pass_;
  // The types' limits take effect later than the terrain, with the scripts.
  const std::uint64_t version =
      context_.terrain_version + context_.scripts.get_definition_version();
  if (std::exchange(definition_version_, version) == version) return;
  std::erase_if(awaited_terrain_versions_,
                [&](const auto& entry) { return entry.second <= context_.terrain_version; });
  for (RootState& state : states_) state.discard_plan();
  for (const Object& object : store_.get_elements()) {
    if (object.id != ObjectId{} && (has_level(object) || object.pose.position.z < 0) &&
        game::get_kind(object) == proto::KIND_PLAYER_VEHICLE)
      driverless_ids_.push_back(object.id);
  }
}

// Skipped slots count as at most one second, so a stall logs nobody out.
void MovementSystem::start_step(Slot previous_slot, Slot slot) {
  geometry_budget_.start_step();
  const std::uint64_t tick_hz = context_.definition.tick_hz();
  has_second_begun_ = to_number(slot) / tick_hz != to_number(previous_slot) / tick_hz;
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
  writer_.get_pose_history().record_npc_turn(npc, slot_);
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

  if (motion->body_step && motion->body_step->violation != physics::Violation::none &&
      controllers_.at(steering.driver).excused_move_count == 0) {
    report_violation(
        context_, writer_, steering.driver, motion->body_step->violation,
        controllers_.at(steering.driver).unapplied_move.value_or(proto::Input{}).move());
  }
  for (const ObjectId id : members_) {
    if (const auto entry = controllers_.find(id); entry != controllers_.end()) {
      move_character(store_.get(id), entry->second, *motion, steering);
    } else {
      move_member(store_.get(id), *motion);
    }
  }
  if (members_.size() > 1 && motion->displacement == Vector3{} && has_level(root))
    mark_reachable_members(root);
  if (!motion->body_step) return motion->has_route_ended;
  Object& body = store_.get(steering.root);
  get_state(body).is_resting = motion->is_resting;
  if (game::get_kind(body) == proto::KIND_PLAYER_VEHICLE) {
    save_motion_state(body, game::encode_body_motion(motion->body_step->body));
    if (!motion->is_resting && steering.driver == ObjectId{}) driverless_ids_.push_back(body.id);
  }
  return false;
}

void MovementSystem::mark_reachable_members(const Object& steering_root) {
  std::optional<Vector3> position;
  bool is_reachable = false;
  bool has_untested_member = false;
  for (const ObjectId id : members_) {
    Object& member = store_.get(id);
    if (member.pose.position == steering_root.pose.position ||
        get_state(member).is_position_tested || game::is_position_reachable(member.motion_state))
      continue;
    if (!position && context_.ghost_feed.load_doors(steering_root.pose, member.pose.position)) {
      position = member.pose.position;
      is_reachable = game::can_body_pass(writer_.get_obstacles(), steering_root.pose, *position);
    }
    if (position != member.pose.position) {
      has_untested_member = true;
      continue;
    }
    get_state(member).is_position_tested = true;
    if (is_reachable)
      save_motion_state(member, game::set_position_reachable(member.motion_state, true));
  }
  if (has_untested_member) driverless_ids_.push_back(steering_root.id);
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
  const Object& root = store_.get(steering.root);
  if (get_state(root).is_wrecked || std::ranges::any_of(members_, [&](ObjectId id) {
        return get_state(store_.get(id)).is_stopped || writer_.get_joining_ids().contains(id);
      })) {
    return Motion{.has_route_ended = members_.size() == 1};
  }
  if (std::ranges::any_of(members_,
                          [&](ObjectId id) { return awaited_terrain_versions_.contains(id); })) {
    return Motion{};
  }
  if (const std::int32_t depth = get_floor_depth(root); depth > 0) {
    driverless_ids_.push_back(root.id);  // For the row that stops it.
    return Motion{.displacement = {0, 0, depth}};
  }
  return game::is_npc(game::get_kind(root)) ? steer_by_route(steering.root)
                                            : steer_by_command(steering);
}

std::int32_t MovementSystem::get_floor_depth(const Object& steering_root) const {
  const Pose& pose = steering_root.pose;
  if (pose.position.z >= 0 || pose.position.z >= context_.terrain.get_floor_height(pose.instance))
    return 0;
  std::size_t test_count = 0;
  return game::find_ground_height(context_.terrain, pose, test_count) - pose.position.z;
}

std::optional<MovementSystem::Motion> MovementSystem::steer_by_command(
    const game::Steering& steering) {
  const Object& root = store_.get(steering.root);
  game::SpeedLimit limit = game::get_speed_limit(context_.content, root);
  Motion motion;
  if (const auto entry = controllers_.find(steering.driver);
      entry != controllers_.end() && !entry->second.is_restrained) {
    const Controller& controller = entry->second;
    const bool is_walking = steering.root == steering.driver;
    motion.driver_command = get_motion(is_walking ? root : store_.get(steering.driver), controller);
    if (is_walking && motion.driver_command->momentum_step_count > 0)
      limit.add_momentum(controller.momentum_mm_per_s);
    if (const auto& input = controller.unapplied_move;
        input && input->move().heading() != unchanged_heading) {
      motion.heading = input->move().heading();
    }
  }
  const bool has_body = has_level(root) && (steering.root == steering.driver ||
                                            game::get_kind(root) == proto::KIND_PLAYER_VEHICLE);
  return has_body ? steer_on_level(steering, motion, limit) : steer_among_boxes(motion, limit);
}

std::optional<MovementSystem::Motion> MovementSystem::steer_among_boxes(Motion motion,
                                                                        game::SpeedLimit limit) {
  if (!motion.driver_command) return motion;
  const std::uint32_t tick_hz = context_.definition.tick_hz();
  Vector3 vector = motion.driver_command->vector;
  if (vector.z > 0 && !limit.can_fly) {
    for (const ObjectId id : members_)
      vector = context_.terrain.clip_climb(store_.get(id).pose.position, vector);
  }
  Vector3 fall;  // It does not count toward the speed limit.
  if (motion.driver_command->is_report) {
    fall.z = std::clamp(vector.z, -to_quanta(physics::max_fall_speed_mps / tick_hz), 0);
    vector.z = std::max(vector.z, 0);
    if (!is_report_plausible(get_distance({}, vector), limit.max_speed_mm_per_s)) return motion;
  }
  const Vector3 displacement =
      fall + game::limit_length(vector, game::get_step_length(limit.max_speed_mm_per_s, tick_hz));
  if (!load_doors(displacement)) return std::nullopt;
  motion.displacement = clip_motion(displacement, /*is_blocked_by_doors=*/true);
  return motion;
}

std::optional<MovementSystem::Motion> MovementSystem::steer_on_level(const game::Steering& steering,
                                                                     Motion motion,
                                                                     game::SpeedLimit limit) {
  using enum game::BodyCommand::Type;
  const Object& root = store_.get(steering.root);
  game::BodyCommand command;
  if (motion.driver_command) {
    const auto& input = controllers_.at(steering.driver).unapplied_move;
    command = make_body_command(store_.get(steering.driver), *motion.driver_command,
                                input ? &input->move() : nullptr);
  }
  motion.is_resting = command.type == none && get_state(root).is_resting;
  if (motion.is_resting) return motion;
  command.limits = {limit.max_speed_mm_per_s / 1'000.0, context_.step_duration,
                    limit.can_fly && motion.driver_command};
  command.has_second_begun = has_second_begun_;
  command.is_first_slot_of_second = to_number(slot_) % context_.definition.tick_hz() == 0;
  if (command.type == velocity) {
    if (!limit.can_fly) command.vector.z = 0;
    command.vector = clip_to_area(command.vector);
    command.vector = game::limit_length(
        command.vector,
        game::get_step_length(limit.max_speed_mm_per_s, context_.definition.tick_hz()));
  }
  // Even a body that only stands may do so on a door.
  const Vector3 reach = game::limit_length({command.vector.x, command.vector.y, 0},
                                           command.limits.get_max_allowance());
  if (!load_doors(reach == Vector3{} ? Vector3{0, 0, -1} : reach)) return std::nullopt;
  command.max_test_count = geometry_budget_.get_max_test_count(root.id);
  game::BodyStep step = game::step_level_body(writer_.get_obstacles(), root, command);
  if (clip_to_area(step.displacement) != step.displacement && command.type != none) {
    // The body still falls.
    command.type = none;
    command.vector = {};
    command.is_jump = false;
    const std::size_t test_count = step.test_count;
    step = game::step_level_body(writer_.get_obstacles(), root, command);
    step.test_count += test_count;
  }
  if (clip_to_area(step.displacement) != step.displacement) {
    step = {.body = game::get_packed_body(root.motion_state), .test_count = step.test_count};
  }
  motion.displacement = step.displacement;
  motion.body_step = step;
  const bool is_complete = geometry_budget_.record_step(root.id, step.test_count);
  // A body that hovers falls when it loses its driver.
  motion.is_resting = is_complete && command.type == none && !command.limits.can_fly &&
                      step.displacement == Vector3{} && !step.is_above_door &&
                      step.body == game::PackedBody{} &&
                      game::get_packed_body(root.motion_state) == game::PackedBody{};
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
      if (!context_.terrain.is_path_clear(npc.pose, motion.displacement)) motion.displacement = {};
      game::advance_route(*state.mutable_route());
      state.mutable_route()->clear_is_navmesh_path();  // The next leg is not that of the path.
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

Vector3 MovementSystem::clip_to_area(Vector3 displacement) const {
  if (members_.size() == 1) return displacement;  // step_level_body clips the steering root.
  Vector3 allowed = displacement;
  for (const ObjectId id : members_)
    allowed = context_.terrain.clip_to_bounds(store_.get(id).pose, allowed);
  return {allowed.x, allowed.y, displacement.z};
}

// Returns the displacement that every member can make.
Vector3 MovementSystem::clip_motion(Vector3 displacement, bool is_blocked_by_doors) {
  if (displacement == Vector3{}) return {};
  boxes_.clear();
  const auto add_box = [&](ObjectId /*id*/, const game::Box& box) { boxes_.push_back(box); };
  for (const ObjectId id : members_) {
    const Pose& pose = store_.get(id).pose;
    displacement = context_.terrain.clip_to_bounds(pose, displacement);
    context_.terrain.visit_blocking_boxes(pose, displacement,
                                          [&](const game::Box& box) { boxes_.push_back(box); });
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
  if (row.velocity_change != Vector3{}) writer_.get_pose_history().record_turn(member, slot_);
  encoder_.add_row(store_.get_index(member), {member.id, member.epoch}, member.pose);
  encoder_.set_changes(store_.get_index(member), row);
  apply_movement(row, member.tick, member);
  if (motion.displacement != Vector3{}) {
    get_state(member).is_position_tested = false;
    if (game::is_position_reachable(member.motion_state)) {
      member.motion_state = game::set_position_reachable(member.motion_state, false);
      motion_rows_.push_back({member.id, member.epoch, member.motion_state});
    }
  }
  planner_.check_position(member);
}

void MovementSystem::move_character(Object& character, Controller& controller, const Motion& motion,
                                    const game::Steering& steering) {
  const bool is_driver = character.id == steering.driver;
  game::CharacterMotion command = is_driver && motion.driver_command
                                      ? *motion.driver_command
                                      : get_motion(character, controller);
  const std::optional<proto::Input> move = std::exchange(controller.unapplied_move, {});
  std::optional<Posture> posture;
  if (move && move->move().has_posture()) posture = from_proto(move->move().posture());
  move_member(character, motion, move ? move->move().sequence() - character.last_move_sequence : 0,
              posture);
  if (command.is_report)
    command.vector =
        is_driver && !has_level(character) ? command.vector - motion.displacement : Vector3{};
  if (character.id == steering.root) {
    if (motion.body_step) command.body = motion.body_step->body;
  } else if (command.body != game::PackedBody{}) {
    // It can't continue an earlier jump from where the group has taken it.
    game::BodyState body = game::decode_body(command.body);
    body.continue_fall();
    command.body = game::encode_body(body);
  }
  // move_age stays 0 while each step has a new move.
  if (!move) ++command.move_age;
  if (move && controller.excused_move_count > 0) --controller.excused_move_count;
  if (command.move_age + 1 >= game::move_timeout_step_count) command.vector = {};
  if (command.momentum_step_count > 0) --command.momentum_step_count;
  save_motion(character, controller, command);
}

void MovementSystem::save_motion(Object& character, Controller& controller,
                                 game::CharacterMotion motion) {
  if (std::exchange(controller.has_new_input, false)) {
    motion.silent_second_count = 0;
  } else if (has_second_begun_) {
    ++motion.silent_second_count;
  }
  save_motion_state(character, game::encode_motion(motion, character.pose));
}

void MovementSystem::save_motion_state(Object& root, MotionState state) {
  if (game::is_position_reachable(root.motion_state))
    state = game::set_position_reachable(state, true);
  if (std::exchange(root.motion_state, state) != state)
    motion_rows_.push_back({root.id, root.epoch, state});
}

void MovementSystem::write_rows() {
  writer_.get_batch().set_movement(encoder_.finish_step());
  *writer_.get_batch().mutable_motion_states() = encode_motion_states(motion_rows_);
  motion_rows_.clear();
}

}  // namespace nimbara::simulation
