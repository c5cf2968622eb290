#include "cli/demo_park.h"

#include "assets/asset.h"
#include "game/transaction/objects.h"
#include "level/demo_landmarks.h"
#include "level/importer.h"
#include "level/level_codec.h"
#include "protocol/codec/conversions.h"
#include "protocol/content.pb.h"

namespace nimbara::cli {
namespace {

constexpr int visitor_count = 40;
constexpr std::uint16_t north = 16'384;

constexpr const char* visitor_script = R"(
local SIGHTS = {
  { x = 843, y = 1259, z = 9 }, { x = 900, y = 1216, z = 5.5 }, { x = 940, y = 1252, z = 10.5 },
  { x = 840, y = 1214, z = 0 }, { x = 960, y = 1214, z = 0 },
}

nimbara.on_timer("visit", function(visitor)
  local sight = SIGHTS[math.random(#SIGHTS)]
  local destination = { x = sight.x + math.random(-2, 2), y = sight.y + math.random(-2, 2), z = sight.z }
  nimbara.set_destination(visitor, 1.5 + math.random(), destination)
  nimbara.set_timer(visitor, "visit", math.random(60, 150))
end)
)";

// Turns `landmark` about `anchor` by quarter turns, and moves `anchor` to `target`.
void add_landmark(std::vector<level::ColoredMesh> landmark, const level::PointInMeters& anchor,
                  int turn_count, const level::PointInMeters& target,
                  std::vector<level::ColoredMesh>& meshes) {
  for (level::ColoredMesh& mesh : landmark) {
    for (level::Triangle& triangle : mesh.triangles) {
      for (Vector3& vertex : triangle) {
        Vector3 offset = vertex - level::to_position(anchor);
        for (int turn = 0; turn < turn_count; ++turn) offset = {-offset.y, offset.x, offset.z};
        vertex = level::to_position(target) + offset;
        vertex.z = std::max(vertex.z, 0);  // A lower vertex would lower the whole city's floor.
      }
    }
    meshes.push_back(std::move(mesh));
  }
}

std::string generate_park_level() {
  level::ColoredMesh ground{"Ground-colonly"};
  const auto [west, south, east, north_edge] = park_area;
  const Vector3 south_west = level::to_position({west, south, 0});
  const Vector3 north_east = level::to_position({east, north_edge, 0});
  ground.triangles = {{south_west, level::to_position({east, south, 0}), north_east},
                      {south_west, north_east, level::to_position({west, north_edge, 0})}};
  level::ColoredMesh drives{"Drives-nocol", level::asphalt_color};
  for (const AreaInMeters& area : {AreaInMeters{842, 1205.5, 852, 1220},
                                   {948, 1212, 974, 1220},
                                   {974, 1205.5, 984, 1242},
                                   {964, 1236, 974, 1242},
                                   {916, 1236, 964, 1274}}) {
    level::add_box(drives, {area.min_x, area.min_y, 0},
                   {area.max_x, area.max_y, level::asphalt_thickness_m});
  }
  std::vector meshes{ground, drives};
  add_landmark(level::make_wooded_hill(31, 9), {}, 0, {843, 1259}, meshes);
  add_landmark(level::make_bridge(), {128, 128}, 1, {900, 1216}, meshes);
  add_landmark(level::make_car_park(), {216, 78}, 2, {916, 1236}, meshes);
  return level::write_glb(meshes);
}

void store_level(const level::ImportedLevel& imported, proto::CreateWorld& world) {
  const std::vector<level::Triangle>& triangles = imported.geometry.collision_triangles;
  assets::ChunkMap chunks;
  proto::Level& entry = *world.mutable_definition()->add_levels();
  *entry.mutable_model() = assets::split_asset(imported.level.get_bytes(), chunks);
  *entry.mutable_collision() = assets::split_asset(level::encode_triangles(triangles), chunks);
  *entry.mutable_navmesh() = assets::split_asset(
      level::encode_navmesh(level::bake_navmesh(triangles, /*thread_count=*/1)), chunks);
  for (const auto& [hash, chunk] : chunks) world.add_asset_chunks(*chunk);
}

void add_visitors(proto::CreateWorld& world) {
  for (int index = 0; index < visitor_count; ++index) {
    const Pose pose = make_pose(park_area.min_x + 2 + 4.4 * index, 1224);
    proto::Object& visitor = *world.add_objects() =
        game::make_npc(proto::KIND_NPC_PEDESTRIAN, get_next_id(world), pose, {});
    proto::ServerState state = game::get_server_state(visitor.data());
    state.mutable_script()->add_timers()->set_name("visit");
    visitor.mutable_data()->set_server_state(state.SerializeAsString());
  }
  proto::Content content;
  content.ParseFromString(world.definition().content());
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/visitors.lua");
  script.set_source(visitor_script);
  world.mutable_definition()->set_content(content.SerializeAsString());
}

}  // namespace

void add_park(proto::CreateWorld& world) {
  store_level(level::import_level({generate_park_level()}), world);
  for (int index = 0; index < 12; ++index) {
    const auto [bay, storey] = std::div(index, 3);
    Pose pose = make_pose(923.5 + 9 * bay + 3 * storey, 1270, north);
    pose.position.z = to_quanta(3.5 * (storey + 1));
    add_named_object(world, game::make_player_vehicle(get_next_id(world), pose), "Car");
  }
  add_visitors(world);
}

}  // namespace nimbara::cli
