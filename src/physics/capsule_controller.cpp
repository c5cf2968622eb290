#include "physics/capsule_controller.h"

#include <glm/geometric.hpp>

#include "physics/constants.h"

namespace nimbara::physics {
namespace {

// Together they are below the capsule's diameter, so no substep can pass a triangle.
constexpr double max_substep_length = 0.4 * body_radius;
constexpr double max_push_length = 0.8 * body_radius;
constexpr double push_margin = 2;  // Exceeds the rounding error of a position.
constexpr int max_push_count = 5;

// Returns the horizontal push that gains `depth` along the unit vector `normal`.
std::optional<Vector3> find_push(const glm::dvec3& normal, double depth) {
  const glm::dvec3 direction{normal.x, normal.y, 0};
  const double gain = glm::length(direction);
  if (depth + push_margin > gain * max_push_length) return std::nullopt;
  return to_displacement(direction * ((depth + push_margin) / (gain * gain)));
}

class BodyMover {
 public:
  BodyMover(const LocalGeometry& geometry, Vector3 position)
      : geometry_(geometry), position_(position) {}

  [[nodiscard]] Vector3 get_position() const { return position_; }

  [[nodiscard]] bool is_on_ground() const {
    return find_walkable_height(/*max_depth=*/1).has_value();
  }

  // Also true if the capsule rests on an edge, or is wedged between steep slopes.
  [[nodiscard]] bool is_supported() const {
    const Vector3 target = position_ - Vector3{0, 0, static_cast<std::int32_t>(max_substep_length)};
    return is_on_ground() || !plan_substep(target);
  }

  void move_horizontally(Vector3 displacement, bool follows_ground) {
    const Vector3 start = position_;
    const double max_distance = get_distance({}, displacement) + 0.5;
    visit_substeps(displacement, [&](Vector3 substep) {
      std::optional<Vector3> result = plan_substep(position_ + substep);
      if (!result) result = plan_slide(position_ + substep);
      // A push out of a surface adds no speed. The first one always applies, so that it frees the
      // body.
      if (!result || (position_ != start &&
                      get_distance(start, {result->x, result->y, start.z}) > max_distance))
        return false;
      position_ = *result;
      if (!follows_ground) return true;
      if (const auto ground_height = find_walkable_height(step_height))
        move_vertically(std::min(*ground_height - position_.z, 0));
      return true;
    });
  }

  // Returns false if the body has hit the ground or a ceiling.
  bool move_vertically(std::int32_t distance) {
    return visit_substeps({0, 0, distance}, [&](Vector3 substep) {
      const auto ground_height = distance < 0 ? find_walkable_height(-substep.z) : std::nullopt;
      if (!ground_height) return take_substep(position_ + substep);
      take_substep({position_.x, position_.y, std::min(*ground_height, position_.z)});
      return false;
    });
  }

 private:
  // Stops and returns false when `visit` does.
  template <typename Visitor>
  static bool visit_substeps(Vector3 displacement, const Visitor& visit) {
    const double substep_count = std::ceil(get_distance({}, displacement) / max_substep_length);
    Vector3 previous_offset;
    for (int index = 1; index <= substep_count; ++index) {
      const Vector3 offset = level::interpolate_position({}, displacement, index / substep_count);
      if (!visit(offset - previous_offset)) return false;
      previous_offset = offset;
    }
    return true;
  }

  [[nodiscard]] std::optional<std::int32_t> find_walkable_height(std::int32_t max_depth) const {
    const auto ground = geometry_.find_support(position_, max_depth, support_radius);
    return ground && ground->is_walkable ? std::optional(ground->height) : std::nullopt;
  }

  // Lifts `target` onto walkable ground, and pushes it horizontally out of everything else.
  [[nodiscard]] std::optional<Vector3> resolve_overlaps(Vector3 target) const {
    Vector3 position = target;
    for (int push_count = 0; push_count <= max_push_count; ++push_count) {
      position.z = target.z;
      if (get_distance(target, position) > max_push_length) break;
      std::optional<Vector3> push;
      const std::optional<Ground> ground = geometry_.find_ground(position, /*max_depth=*/0);
      if (ground && !ground->is_walkable) {
        push = find_push(ground->normal, (ground->height - position.z) * ground->normal.z);
      } else {
        if (ground) position.z = ground->height;
        const std::optional<glm::dvec3> separation = geometry_.find_overlap(body_capsule, position);
        if (!separation) return position;
        const double distance = glm::length(*separation);
        if (distance > 0) push = find_push(*separation / distance, body_radius - distance);
      }
      if (!push) break;
      position = position + *push;
    }
    return std::nullopt;
  }

  // A report may have left the body nearer to a wall than its radius. It must get no nearer.
  // If a ceiling crosses its axis, only the core shows that.
  [[nodiscard]] bool is_leaving_overlap(Vector3 target) const {
    const std::optional<glm::dvec3> separation = geometry_.find_overlap(body_capsule, position_);
    if (!separation) return false;
    const std::optional<glm::dvec3> next_separation = geometry_.find_overlap(body_capsule, target);
    return (!next_separation || glm::length(*next_separation) >= glm::length(*separation) - 1e-6) &&
           geometry_.can_move_core(position_, target);
  }

  [[nodiscard]] std::optional<Vector3> plan_substep(Vector3 target) const {
    std::optional<Vector3> result = resolve_overlaps(target);
    if (!result && is_leaving_overlap(target)) result = target;
    // Only a body that starts inside a surface could cross one.
    const Vector3 center{0, 0, body_capsule.lower_height};
    if (result && geometry_.cast_ray(position_ + center, *result + center)
                          .value_or(level::RayHit{})
                          .fraction > 0)
      return std::nullopt;
    return result;
  }

  // A teleport or a door may have put the body too near a wall for one push to free it.
  [[nodiscard]] std::optional<Vector3> plan_slide(Vector3 target) const {
    const std::optional<glm::dvec3> separation = geometry_.find_overlap(core_capsule, position_);
    if (!separation) return std::nullopt;
    const glm::dvec3 direction{separation->x, separation->y, 0};
    const double length = glm::length(direction);
    if (length == 0) return std::nullopt;
    // The part of the substep that leads into the wall is dropped.
    const double depth =
        std::max(0.0, -glm::dot(to_vector(target - position_), direction) / length);
    const Vector3 slide = target + to_displacement(direction * (depth / length));
    if (get_distance(position_, slide) < push_margin) return std::nullopt;
    return plan_substep(slide + to_displacement(direction * (max_substep_length / length)));
  }

  bool take_substep(Vector3 target) {
    const std::optional<Vector3> result = plan_substep(target);
    position_ = result.value_or(position_);
    return result.has_value();
  }

  const LocalGeometry& geometry_;
  Vector3 position_;
};

// Returns where a step ends that only follows open ground.
std::optional<Vector3> try_open_step(const LocalGeometry& geometry, Vector3 start,
                                     Vector3 displacement) {
  Vector3 end = start + Vector3{displacement.x, displacement.y, 0};
  const std::optional<Ground> ground = geometry.find_ground(end, step_height);
  if (!ground || std::abs(ground->height - start.z) > get_distance(start, end)) return std::nullopt;
  end.z = ground->height;
  return geometry.is_open_ground(start, end) ? std::optional(end) : std::nullopt;
}

}  // namespace

Body step_body(const LocalGeometry& geometry, Body body, const MoveCommand& command,
               Duration step_duration) {
  if (body.vertical_speed == 0 && !command.is_jump) {
    if (const auto end = try_open_step(geometry, body.position, command.displacement))
      return {*end};
  }
  BodyMover mover(geometry, body.position);
  if (command.is_jump && body.vertical_speed == 0 &&
      (mover.is_on_ground() || geometry.is_wedged(body.position)))
    body.vertical_speed = to_quanta(jump_speed_mps);
  const bool stays_on_ground = body.vertical_speed == 0 && mover.is_supported();
  mover.move_horizontally({command.displacement.x, command.displacement.y, 0}, stays_on_ground);
  if (stays_on_ground && mover.is_supported()) return {mover.get_position()};

  const double duration_s = to_seconds(step_duration);
  const std::int32_t final_speed = std::max(
      body.vertical_speed - to_quanta(gravity_mps2 * duration_s), -to_quanta(max_fall_speed_mps));
  const bool is_in_flight = mover.move_vertically(
      static_cast<std::int32_t>(std::lround(duration_s * (body.vertical_speed + final_speed) / 2)));
  return {mover.get_position(), is_in_flight ? final_speed : 0};
}

Vector3 fly_body(const LocalGeometry& geometry, Vector3 position, Vector3 displacement) {
  BodyMover mover(geometry, position);
  mover.move_horizontally({displacement.x, displacement.y, 0}, /*follows_ground=*/false);
  mover.move_vertically(displacement.z);
  return mover.get_position();
}

Vector3 walk_body(const LocalGeometry& geometry, Vector3 position, Vector3 displacement) {
  BodyMover mover(geometry, position);
  mover.move_horizontally({displacement.x, displacement.y, 0}, /*follows_ground=*/true);
  return mover.get_position();
}

}  // namespace nimbara::physics
