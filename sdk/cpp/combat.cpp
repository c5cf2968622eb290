#include "combat.h"

#include <algorithm>

#include "game/transaction/constants.h"
#include "protocol/codec/conversions.h"

namespace nimbara {
namespace {

// A target is an upright capsule, as in sdk/typescript/src/combat.ts.
constexpr double min_axis_height = 0.4 * quanta_per_meter;
constexpr double max_axis_height = 1.4 * quanta_per_meter;
constexpr double pedestrian_radius = 0.4 * quanta_per_meter;
constexpr double vehicle_radius = 1.5 * quanta_per_meter;

bool can_be_hit(const ViewObject& object) {
  const proto::PublicState& state = object.details->public_state;
  return (object.kind == proto::KIND_PLAYER_CHARACTER ||
          object.kind == proto::KIND_NPC_PEDESTRIAN || object.kind == proto::KIND_NPC_VEHICLE) &&
         state.damage() < (state.max_health() == 0 ? game::default_max_health : state.max_health());
}

// Returns the multiple of `direction` at which a ray from the origin passes through the capsule.
std::optional<double> intersect_capsule(Vector3 direction, Vector3 feet, double radius) {
  const double x = direction.x;
  const double y = direction.y;
  const double z = direction.z;
  const double projection = feet.x * x + feet.y * y;
  const double height = std::clamp(z * projection / std::max(x * x + y * y, 1.0),
                                   feet.z + min_axis_height, feet.z + max_axis_height);
  const double factor = (projection + height * z) / std::max(x * x + y * y + z * z, 1.0);
  if (factor <= 0 ||
      std::hypot(factor * x - feet.x, factor * y - feet.y, factor * z - height) > radius)
    return std::nullopt;
  return factor;
}

}  // namespace

proto::Action make_shot(const Client& client, ObjectId weapon, Vector3 origin, Vector3 direction) {
  proto::Action action;
  action.mutable_attack()->set_item(to_number(weapon));
  proto::Aim& aim = *action.mutable_attack()->mutable_aim();
  *aim.mutable_origin() = to_proto(origin);
  *aim.mutable_direction() = to_proto(direction);
  // The riders of one vehicle, or a carrier and its captive, share a position.
  const auto get_carrier = [](const ViewObject& object) {
    const ObjectId parent{object.details->public_state.parent()};
    return parent == ObjectId{} ? object.id : parent;
  };
  const ViewObject* character = client.find_object(client.get_character());
  if (character == nullptr) return action;
  double nearest_factor = HUGE_VAL;
  for (const ViewObject& object : client.get_view()) {
    if (!can_be_hit(object) || get_carrier(object) == get_carrier(*character)) continue;
    const Vector3 feet = client.get_displayed_pose(object.id).value_or(DisplayedPose{}).position;
    const auto factor = intersect_capsule(
        direction, feet - origin,
        object.kind == proto::KIND_NPC_VEHICLE ? vehicle_radius : pedestrian_radius);
    if (!factor || *factor >= nearest_factor) continue;
    nearest_factor = *factor;
    action.set_target(to_number(object.id));
    *aim.mutable_target_position() = to_proto(feet);
  }
  return action;
}

}  // namespace nimbara
