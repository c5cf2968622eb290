#include "world/level_builder.h"

#include <fmt/core.h>

#include "game/transaction/constants.h"
#include "level/level_codec.h"
#include "level/path_finder.h"
#include "protocol/codec/conversions.h"
#include "world/validation_error.h"

namespace nimbara::world {
namespace {

// Returns the faces of the instance's buildings, and of boxes over everything outside the world's
// bounds. The boxes end 1 m beyond the level, so that they add few tiles.
std::vector<level::Triangle> make_obstacle_triangles(const proto::WorldDefinition& definition,
                                                     std::uint32_t instance,
                                                     const level::Bounds& level_bounds) {
  const level::Bounds extent = level_bounds.add_margin(quanta_per_meter);
  std::vector<level::Triangle> triangles;
  const auto add_box = [&](const Rectangle& area, std::int32_t min_z, std::int32_t max_z) {
    const level::Bounds box{
        {std::max(area.min_x, extent.min.x), std::max(area.min_y, extent.min.y), min_z},
        {std::min(area.max_x, extent.max.x), std::min(area.max_y, extent.max.y), max_z}};
    if (area.min_x < level_bounds.max.x && area.max_x > level_bounds.min.x &&
        area.min_y < level_bounds.max.y && area.max_y > level_bounds.min.y) {
      level::append_box_triangles(box, triangles);
    }
  };
  for (const proto::Building& building : definition.buildings()) {
    if (building.instance() == instance)
      add_box(from_proto(building.footprint()), 0, building.height());
  }
  const Rectangle bounds = from_proto(definition.bounds());
  for (const Rectangle& area : {Rectangle{INT32_MIN, INT32_MIN, bounds.min_x, INT32_MAX},
                                Rectangle{bounds.max_x, INT32_MIN, INT32_MAX, INT32_MAX},
                                Rectangle{INT32_MIN, INT32_MIN, INT32_MAX, bounds.min_y},
                                Rectangle{INT32_MIN, bounds.max_y, INT32_MAX, INT32_MAX}}) {
    add_box(area, extent.min.z, extent.max.z);
  }
  return triangles;
}

std::string hash_navmesh_input(const proto::Asset& collision,
                               std::span<const level::Triangle> obstacles) {
  std::string input =
      fmt::format("{} {} ", level::asset_format_version, level::navmesh_bake_version);
  input += collision.hash();
  input.append(reinterpret_cast<const char*>(obstacles.data()), obstacles.size_bytes());
  return assets::encode_hash(assets::compute_hash(input));
}

const proto::Level* find_level(const proto::WorldDefinition& definition,
                               const std::string& navmesh_input_hash) {
  const auto level =
      std::ranges::find(definition.levels(), navmesh_input_hash, &proto::Level::navmesh_input_hash);
  return level == definition.levels().end() ? nullptr : &*level;
}

void check_chunk_count(const proto::WorldDefinition& definition) {
  const std::size_t chunk_count = assets::list_chunks(definition).size();
  if (chunk_count <= assets::max_definition_chunk_count) return;
  throw InvalidWorld(
      {{std::string(main_file_name), 0,
        fmt::format("the levels and client files take {} chunks of up to {} bytes; the limit is {}",
                    chunk_count, assets::max_chunk_byte_count,
                    assets::max_definition_chunk_count)}});
}

}  // namespace

assets::ChunkMap LevelBuilder::add_assets(World& world,
                                          const proto::WorldDefinition& running_definition) {
  std::set<std::string> files;
  for (const auto& [instance, reference] : world.levels) files.insert(reference.file);
  files_.retain_files(files);
  proto::WorldDefinition& definition = world.definition;
  definition.clear_levels();
  assets::ChunkMap chunks = client_files_.add_files(world);
  for (const auto& [instance, reference] : world.levels) {
    const LevelAssets& imported = files_.import_file(reference.file);
    proto::Level& level = *definition.add_levels();
    level.set_instance(instance);
    *level.mutable_model() = imported.model;
    *level.mutable_collision() = imported.collision;
    level.set_floor_height(
        std::clamp(imported.collision_bounds.min.z, -to_quanta(game::max_altitude_m), 0));
    chunks.insert(imported.chunks.begin(), imported.chunks.end());
    if (!reference.has_navmesh) continue;

    auto triangles = make_obstacle_triangles(definition, instance, imported.collision_bounds);
    const std::string input_hash = hash_navmesh_input(imported.collision, triangles);
    level.set_navmesh_input_hash(input_hash);
    if (!navmeshes_.contains(input_hash)) {
      if (const proto::Level* running_level = find_level(running_definition, input_hash)) {
        *level.mutable_navmesh() = running_level->navmesh();
        continue;
      }
      triangles.insert(triangles.end(), imported.triangles.begin(), imported.triangles.end());
      navmeshes_[input_hash] = bake_navmesh(reference.file, triangles);
    }
    const BakedNavmesh& navmesh = navmeshes_.at(input_hash);
    *level.mutable_navmesh() = navmesh.asset;
    chunks.insert(navmesh.chunks.begin(), navmesh.chunks.end());
  }
  std::erase_if(navmeshes_,
                [&](const auto& entry) { return find_level(definition, entry.first) == nullptr; });
  check_chunk_count(definition);
  return chunks;
}

LevelBuilder::BakedNavmesh LevelBuilder::bake_navmesh(
    const std::string& file, std::span<const level::Triangle> triangles) const {
  if (observe_bake_) observe_bake_(file);
  try {
    const std::string bytes = level::encode_navmesh(level::bake_navmesh(triangles, thread_count_));
    // Throws for whatever a node would refuse.
    const level::PathFinder path_finder(level::decode_navmesh(bytes), /*ground=*/nullptr);
    BakedNavmesh navmesh;
    navmesh.asset = assets::split_asset(bytes, navmesh.chunks);
    return navmesh;
  } catch (const std::runtime_error& error) {
    throw InvalidWorld(
        {{file, 0, fmt::format("{}; `has_navmesh = false` omits the navmesh", error.what())}});
  }
}

}  // namespace nimbara::world
