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

std::vector<ObjectId> collect_own_group(const Client& client) {
  std::vector<ObjectId> ids{client.get_character()};
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const ViewObject* member = client.find_object(ids[index]);
    if (member == nullptr) continue;
    for (const ObjectId link : member->details->links) {
      if (std::ranges::count(ids, link) == 0) ids.push_back(link);
    }
  }
  return ids;
}

}  // namespace

proto::Action make_shot(const Client& client, ObjectId weapon, Vector3 origin, Vector3 direction) {
  proto::Action action;
  action.mutable_attack()->set_item(to_number(weapon));
  proto::Aim& aim = *action.mutable_attack()->mutable_aim();
  *aim.mutable_origin() = to_proto(origin);
  *aim.mutable_direction() = to_proto(direction);
  if (client.find_object(client.get_character()) == nullptr) return action;
  // The riders of one vehicle, or a carrier and its captive, share a position.
  const std::vector<ObjectId> own_group = collect_own_group(client);
  double nearest_factor = HUGE_VAL;
  for (const ViewObject& object : client.get_view()) {
    if (!can_be_hit(object) || std::ranges::count(own_group, object.id) > 0) continue;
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
