#include "world/level_builder.h"

#include <fmt/core.h>

#include "level/glb_writer.h"
#include "level/level_codec.h"
#include "level/path_finder.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/level/gltf_builder.h"
#include "world/saved_file.h"

namespace nimbara::world {
namespace {

using level::make_position;

class LevelBuilderTest : public testing::Test {
 protected:
  LevelBuilderTest() { save_floor(30); }

  void save_file(const std::string& path, const std::string& bytes) {
    level::write_file(directory_.get_path() / path, bytes);
    std::filesystem::last_write_time(directory_.get_path() / path, save_time_ += 1s);
  }

  void save_floor(double side_m) {
    std::array<level::ColoredMesh, 1> meshes{{{"Floor"}}};
    level::append_box_triangles({make_position(0, 0, -1), make_position(side_m, side_m, 0)},
                                meshes[0].triangles);
    save_file("map/city.glb", level::write_glb(meshes));
  }

  LevelBuilder make_builder() {
    return {directory_.get_path(), 1, [this](const std::string& /*file*/) { ++bake_count_; }};
  }

  proto::WorldDefinition build_world(const std::string& text = "level = 'map/city.glb'",
                                     const proto::WorldDefinition& running_definition = {}) {
    World world = parse_world(
        {{"world.toml",
          "bounds_m = [0, 0, 20, 20]\nspawn_points = [{ position_m = [1, 1] }]\n" + text}});
    chunks_ = builder_.add_assets(world, running_definition);
    return world.definition;
  }

  void expect_error(const std::string& text, const std::string& expected_text) {
    EXPECT_THAT([&] { return build_world(text); }, throws_error_containing(expected_text));
  }

  TemporaryDirectory directory_;
  std::filesystem::file_time_type save_time_ = std::filesystem::file_time_type::clock::now() - 1h;
  int bake_count_ = 0;
  LevelBuilder builder_ = make_builder();
  assets::ChunkMap chunks_;
};

TEST_F(LevelBuilderTest, InstancesShareTheAssetsOfOneFile) {
  const proto::WorldDefinition definition = build_world(R"(
    level.file = 'map/city.glb'
    instances.flat = { id = 7, level = './map/city.glb' }
    instances.shop = { id = 3, level = { file = 'map/city.glb', has_navmesh = false } })");
  ASSERT_EQ(definition.levels_size(), 3);
  EXPECT_EQ(definition.levels(1).instance(), 3U);
  EXPECT_FALSE(definition.levels(1).has_navmesh());
  EXPECT_EQ(definition.levels(2).navmesh().hash(), definition.levels(0).navmesh().hash());
  EXPECT_EQ(bake_count_, 1);
  EXPECT_EQ(chunks_.size(), 3U);
  EXPECT_TRUE(assets::list_missing_chunks(definition, chunks_).empty());
}

TEST_F(LevelBuilderTest, BakesOnlyWhenTheGeometryChanges) {
  const proto::WorldDefinition definition = build_world();
  EXPECT_EQ(build_world().SerializeAsString(), definition.SerializeAsString());
  builder_ = make_builder();
  EXPECT_EQ(build_world("level = 'map/city.glb'", definition).SerializeAsString(),
            definition.SerializeAsString());
  EXPECT_EQ(bake_count_, 1);
  build_world("level = 'map/city.glb'\nbuildings = [{ area_m = [5, 5, 6, 6] }]", definition);
  EXPECT_EQ(bake_count_, 2);
  save_floor(31);
  build_world("level = 'map/city.glb'", definition);
  EXPECT_EQ(bake_count_, 3);
}

TEST_F(LevelBuilderTest, NavmeshExcludesTheBuildingsAndEverythingOutsideTheBounds) {
  for (const auto& [wall_length_m, expected_status] :
       {std::pair{17, level::PathStatus::found}, {20, level::PathStatus::unreachable}}) {
    const proto::WorldDefinition definition = build_world(fmt::format(
        "level = 'map/city.glb'\nbuildings = [{{ area_m = [9, 0, 11, {}] }}]", wall_length_m));
    level::PathFinder finder(
        level::decode_navmesh(assets::assemble_asset(definition.levels(0).navmesh(), chunks_)),
        std::make_shared<level::CollisionMesh>(std::vector<level::Triangle>{}));
    EXPECT_EQ(finder.find_path(make_position(2, 2, 0), make_position(18, 2, 0)).status,
              expected_status);
  }
}

TEST_F(LevelBuilderTest, ErrorsNameTheFileAndTheCause) {
  expect_error("[level]\npath = 'a.glb'", "world.toml:3: level.file: this required key is missing");
  expect_error("level = 5", "world.toml:3: level: expected");
  for (const char* path : {"", "/city.glb", "map/../../city.glb"})
    expect_error(fmt::format("level = '{}'", path), "expected a relative path inside");
  expect_error("level = 'map/town.glb'", "map/town.glb: the file does not exist");
  save_file("map/city.glb", "glTF");
  expect_error("level = 'map/city.glb'", "map/city.glb: a GLB header is truncated");
  save_floor(0.2);
  expect_error("level = 'map/city.glb'", "no walkable surface; `has_navmesh = false`");
  expect_error("zones.a = { area_m = [1, 1, 2, 2], min_z_m = 3, max_z_m = 3 }",
               "zones.a.max_z_m: expected a value above min_z_m");
}

TEST_F(LevelBuilderTest, WatchesTheBuffersAndImagesAlsoWhileOneIsMissing) {
  level::GltfBuilder file;
  file.add_texture({{"uri", "wall.png"}});
  save_file("map/city.gltf", file.make_gltf("city.bin"));
  save_file("map/city.bin", file.binary);
  const std::string text = "level = { file = 'map/city.gltf', has_navmesh = false }";
  expect_error(text, "wall.png");
  EXPECT_FALSE(builder_.take_file_change());
  save_file("map/wall.png", level::png_bytes);
  EXPECT_TRUE(builder_.take_file_change());
  const std::string first_hash = build_world(text).levels(0).model().hash();
  EXPECT_FALSE(builder_.take_file_change());

  ++file.binary[14];
  save_file("map/city.bin", file.binary);
  EXPECT_TRUE(builder_.take_file_change());
  EXPECT_FALSE(builder_.take_file_change());
  EXPECT_NE(build_world(text).levels(0).model().hash(), first_hash);
}

TEST_F(LevelBuilderTest, ExportInProgressIsNoError) {
  std::ofstream writer(directory_.get_path() / "map/city.glb");
  writer << "glTF" << std::flush;
  EXPECT_THROW(build_world(), IncompleteSave);
}

}  // namespace
}  // namespace nimbara::world
