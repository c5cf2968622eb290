// Builds the small worlds of the simulator. Positions are in meters.
#pragma once

#include <string>

#include "core/geometry.h"
#include "protocol/game.pb.h"
#include "protocol/record.pb.h"

namespace nimbara {

[[nodiscard]] Pose make_pose(double x_m, double y_m);
[[nodiscard]] std::string get_account_name(ObjectId character);

// Each method returns the new object's id.
class WorldBuilder {
 public:
  explicit WorldBuilder(double side_m);

  ObjectId add_character(const Pose& pose, std::int64_t balance);
  ObjectId add_service_character(const Pose& pose);
  ObjectId add_shop(const Pose& pose, std::int64_t balance);
  // A door, a container or a player vehicle.
  ObjectId add_root(proto::Kind kind, const Pose& pose);
  ObjectId add_wandering_npc(const Pose& pose, std::uint32_t speed_mm_per_s);
  ObjectId add_driving_npc(const Pose& pose, const Pose& waypoint, std::uint32_t speed_mm_per_s);
  ObjectId add_item(ObjectId holder, std::int64_t price);
  ObjectId add_stack(ObjectId holder, const std::string& type_name, std::int64_t quantity);
  // Call it once. It adds the instance registry.
  ObjectId add_instance_template(InstanceId instance, const Pose& exit);

  [[nodiscard]] const proto::CreateWorld& get_world() const { return world_; }

 private:
  [[nodiscard]] ObjectId get_next_id() const;
  ObjectId add_object(proto::Object object);

  proto::CreateWorld world_;
};

}  // namespace nimbara
