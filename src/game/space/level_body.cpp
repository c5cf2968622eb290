#include "game/space/level_body.h"

#include "core/planted_bugs.h"
#include "game/space/body_state.h"
#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

using enum BodyCommand::Type;

// Returns the faces of the buildings and closed doors within `reach`. A box that contains the body
// is omitted, so that it traps nobody.
std::vector<level::Triangle> collect_box_triangles(const ObstacleMap& obstacles, const Pose& pose,
                                                   std::int32_t reach,
                                                   std::optional<Vector3> carrier = {}) {
  const Vector3 corner = pose.position - Vector3{reach, reach, 0};
  const Vector3 diagonal{2 * reach, 2 * reach, 0};
  std::vector<level::Triangle> triangles;
  const auto add_box = [&](ObjectId /*id*/, const Box& box) {
    // Like a line of sight, a pull ignores a box in which its carrier stands.
    if (carrier) {
      const Vector3 center = *carrier - corner + Vector3{0, 0, physics::core_capsule.lower_height};
      if (get_distance(box.find_nearest_point(center), center) < physics::core_capsule.radius)
        return;
    }
    if (std::min(box.max.x, box.max.y) >= 0 && std::max(box.min.x, box.min.y) <= 2 * reach &&
        !box.contains({reach, reach, physics::body_capsule.lower_height})) {
      level::append_box_triangles({corner + box.min, corner + box.max}, triangles);
    }
  };
  obstacles.get_terrain().visit_buildings({pose.instance, corner}, diagonal, add_box);
  obstacles.visit_doors({pose.instance, corner}, diagonal, add_box);
  return triangles;
}

bool is_above_door(const ObstacleMap& obstacles, const Pose& pose) {
  constexpr Vector3 reach{quanta_per_meter, quanta_per_meter, 0};
  bool is_above = false;
  obstacles.visit_doors(
      {pose.instance, pose.position - reach}, reach + reach, [&](ObjectId /*id*/, const Box& box) {
        is_above |= std::abs(box.max.z) < quanta_per_meter &&
                    get_distance(box.find_nearest_point(reach), reach) < quanta_per_meter;
      });
  return is_above;
}

class BodyStepper {
 public:
  BodyStepper(const Terrain& terrain, const physics::LocalGeometry& geometry, const Object& root,
              const BodyCommand& command)
      : terrain_(terrain), geometry_(geometry), root_(root), command_(command) {}

  BodyStep take_step() && {
    const bool is_reported = state_.mode != BodyMode::simulated;
    const bool has_timed_out = state_.mode == BodyMode::overdue && command_.has_second_begun;
    if (command_.type == report || (command_.type == none && is_reported && !has_timed_out)) {
      follow_reports();
    } else {
      if (is_reported) state_.end_climb();
      const Vector3 displacement = command_.type == velocity ? command_.vector : Vector3{};
      simulate_body(displacement);
      restore_allowance(displacement);
    }
    if (command_.has_second_begun && state_.violation_delay_s > 0) --state_.violation_delay_s;
    if (state_.violation_delay_s > 0) violation_ = physics::Violation::none;
    if (violation_ != physics::Violation::none)
      state_.violation_delay_s = command_.is_first_slot_of_second ? 1 : 2;
    // A push out of a wall may have crossed the bounds.
    const Vector3 displacement =
        terrain_.clip_to_bounds(root_.pose, position_ - root_.pose.position);
    return {displacement, encode_body(state_), violation_};
  }

 private:
  void simulate_body(Vector3 displacement) {
    const physics::ReportLimits& limits = command_.limits;
    displacement = terrain_.clip_to_bounds(root_.pose, displacement);
    const physics::Body body =
        limits.can_fly || is_bug_planted("body_ignores_gravity")
            ? physics::Body{physics::fly_body(geometry_, position_, displacement)}
            : physics::step_body(geometry_, {position_, state_.vertical_speed},
                                 {displacement, command_.is_jump}, limits.step_duration);
    position_ = body.position;
    state_.mode = BodyMode::simulated;
    state_.vertical_speed = body.vertical_speed;
    state_.height_margin = 0;
  }

  // Only the unused speed restores the allowance, so alternating the modes gains no distance. A
  // push out of a wall uses speed too.
  void restore_allowance(Vector3 commanded_displacement) {
    const physics::ReportLimits& limits = command_.limits;
    const Vector3 start = root_.pose.position;
    const double distance = std::max(get_distance({}, commanded_displacement),
                                     get_distance(start, {position_.x, position_.y, start.z}));
    const double step_length = to_quanta(limits.max_speed_mps * to_seconds(limits.step_duration));
    state_.spent_allowance -= std::max(0.0, step_length - distance) / limits.get_max_allowance();
  }

  void follow_reports() {
    const physics::ReportLimits& limits = command_.limits;
    physics::ReportState tracker =
        state_.mode == BodyMode::simulated
            ? physics::make_report_state(geometry_, limits, {position_, state_.vertical_speed})
            : physics::ReportState{position_, 0, state_.get_max_height(position_.z),
                                   -state_.vertical_speed};
    const double max_allowance = limits.get_max_allowance();
    tracker.distance_allowance =
        static_cast<std::int32_t>(std::lround(max_allowance * (1 - state_.spent_allowance)));
    const double allowance = tracker.distance_allowance;
    const bool is_vehicle = get_kind(root_) == proto::KIND_PLAYER_VEHICLE;
    if (command_.type == report) {
      state_.mode = BodyMode::reported;
      violation_ = terrain_.clip_to_bounds(root_.pose, command_.vector) != command_.vector
                       ? physics::Violation::obstructed
                       : physics::validate_report(geometry_, limits, position_ + command_.vector,
                                                  tracker, is_vehicle);
    } else if (command_.has_second_begun) {
      state_.mode = BodyMode::overdue;
    }
    physics::advance_report_state(geometry_, limits,
                                  is_vehicle ? tracker.position - position_ : Vector3{}, tracker);
    position_ = tracker.position;
    state_.spent_allowance = 1 - tracker.distance_allowance / max_allowance;
    state_.vertical_speed = -tracker.fall_speed;
    if (tracker.max_height < position_.z) return fall_after_report(allowance);
    state_.set_max_height(position_.z, tracker.max_height);
  }

  // The fall may slide, which counts toward `allowance` together with the report. If both exceed
  // it, the body falls from where it was.
  void fall_after_report(double allowance) {
    const physics::ReportLimits& limits = command_.limits;
    const Vector3 start = root_.pose.position;
    const auto get_step_distance = [&] {
      return get_distance(start, {position_.x, position_.y, start.z});
    };
    const BodyState reported_state = state_;
    simulate_body({});
    if (get_step_distance() > allowance + 1) {
      position_ = start;
      state_ = reported_state;
      simulate_body({});
    }
    const double step_length = to_quanta(limits.max_speed_mps * to_seconds(limits.step_duration));
    const double remaining = allowance - get_step_distance() + step_length;
    state_.spent_allowance =
        std::clamp(1 - remaining / limits.get_max_allowance(), state_.spent_allowance, 1.0);
  }

  const Terrain& terrain_;
  const physics::LocalGeometry& geometry_;
  const Object& root_;
  const BodyCommand& command_;
  Vector3 position_ = root_.pose.position;
  BodyState state_ = decode_body(get_packed_body(root_.motion_state));
  physics::Violation violation_ = physics::Violation::none;
};

bool test_passage(
    const ObstacleMap& obstacles, const Pose& start, Vector3 end,
    const std::function<bool(const physics::LocalGeometry&, Vector3, Vector3)>& can_pass,
    std::size_t max_test_count, std::optional<Vector3> carrier = {}) {
  const Terrain& terrain = obstacles.get_terrain();
  const level::LoadedLevel* level = terrain.find_level(start.instance);
  if (level == nullptr) return true;  // The node still loads the instance's first level.
  if (level->collision == nullptr) return false;
  const std::vector<level::Triangle> triangles = collect_box_triangles(
      obstacles, start,
      static_cast<std::int32_t>(get_distance(start.position, end)) + 2 * quanta_per_meter, carrier);
  const physics::LocalGeometry geometry(*level->collision, terrain.get_floor_height(start.instance),
                                        triangles, max_test_count);
  return can_pass(geometry, start.position, end) && !geometry.has_exceeded_test_count();
}

}  // namespace

BodyStep step_level_body(const ObstacleMap& obstacles, const Object& root,
                         const BodyCommand& command) {
  const Terrain& terrain = obstacles.get_terrain();
  const auto& mesh = terrain.find_level(root.pose.instance)->collision;
  if (mesh == nullptr) return {.body = get_packed_body(root.motion_state)};
  // A slide can turn the whole displacement, and a fall, in any direction.
  const double fall_length =
      std::abs(decode_body(get_packed_body(root.motion_state)).vertical_speed) *
      to_seconds(command.limits.step_duration);
  const double length =
      std::min<double>(get_distance({}, command.vector), command.limits.get_max_allowance());
  const std::vector<level::Triangle> triangles = collect_box_triangles(
      obstacles, root.pose, static_cast<std::int32_t>(length + fall_length) + quanta_per_meter);
  const physics::LocalGeometry geometry(*mesh, terrain.get_floor_height(root.pose.instance),
                                        triangles, command.max_test_count);
  BodyStep step = BodyStepper(terrain, geometry, root, command).take_step();
  if (geometry.has_exceeded_test_count()) step = {.body = get_packed_body(root.motion_state)};
  step.test_count = geometry.get_test_count();
  step.is_above_door = !triangles.empty() && is_above_door(obstacles, root.pose);
  return step;
}

bool can_body_pass(const ObstacleMap& obstacles, const Pose& start, Vector3 end) {
  // One action may detach hundreds of riders, beside a dense mesh.
  const double distance_m = std::min(to_meters(get_distance(start.position, end)), 200.0);
  const auto max_test_count = static_cast<std::size_t>(5'000 + 500 * distance_m);
  return test_passage(obstacles, start, end, physics::can_reach_position, max_test_count);
}

bool can_pull_body(const ObstacleMap& obstacles, const Pose& start, Vector3 end, SpeedLimit limit) {
  constexpr std::size_t max_test_count = 100'000;
  const auto can_gain_height = [&](const physics::LocalGeometry& geometry, Vector3 first,
                                   Vector3 second) {
    // A pull does not replace a jump that succeeds only at full speed and from the very edge.
    constexpr double speed_fraction = 0.75;
    return physics::can_gain_height(geometry, first, second,
                                    speed_fraction * limit.max_speed_mm_per_s / 1'000.0);
  };
  if (!limit.can_fly && !test_passage(obstacles, start, end, can_gain_height, max_test_count))
    return false;
  return test_passage(obstacles, start, end, physics::can_reach_position, max_test_count, end) ||
         test_passage(obstacles, start, end, physics::can_jump_across, max_test_count, end);
}

}  // namespace nimbara::game
