// Where newcomers start in the demo city: something for each action is in sight.
#pragma once

#include "core/geometry.h"
#include "protocol/record.pb.h"

namespace nimbara::cli {

struct AreaInMeters {
  double min_x = 0;
  double min_y = 0;
  double max_x = 0;
  double max_y = 0;
};

[[nodiscard]] proto::Rectangle to_rectangle(const AreaInMeters& area);
[[nodiscard]] Pose make_pose(double x_m, double y_m, std::uint16_t heading = 0);
[[nodiscard]] ObjectId get_next_id(const proto::CreateWorld& world);
ObjectId add_named_object(proto::CreateWorld& world, proto::Object object, const char* name);
void add_building(proto::WorldDefinition& definition, const AreaInMeters& area, double height_m);
void add_plaza_buildings(proto::WorldDefinition& definition);
// Adds the spawn points, the content, and objects whose ids follow those of `world`.
void furnish_plaza(proto::CreateWorld& world);

}  // namespace nimbara::cli
