#include "game/space/reach.h"

#include "game/space/obstacle_map.h"
#include "game/transaction/objects.h"

namespace nimbara::game {

void require_line_of_sight(const Transaction& transaction, const Pose& origin,
                           const Object& target) {
  const ObstacleMap* obstacles = transaction.get_obstacles();
  if (obstacles == nullptr) return;
  Vector3 end = target.pose.position;
  if (get_kind(target) == proto::KIND_DOOR) {
    // The wall beside a door hides its center from most directions.
    end = make_door_box(target).find_nearest_point(origin.position);
    // The top of the box may be above the next floor.
    if (obstacles->get_terrain().find_level(origin.instance) != nullptr)
      end.z = target.pose.position.z;
  }
  require(!obstacles->is_line_obstructed(origin, end), proto::RESULT_OBSTRUCTED);
}

void require_in_reach(const Transaction& transaction, const Object& target) {
  const Pose pose = transaction.get_actor().pose;
  const double distance_m = to_meters(get_distance(pose.position, target.pose.position));
  require(pose.instance == target.pose.instance &&
              distance_m <= transaction.get_definition().interaction_radius_m(),
          proto::RESULT_OUT_OF_RANGE);
  require_line_of_sight(transaction, pose, target);
}

}  // namespace nimbara::game
