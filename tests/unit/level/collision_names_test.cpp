#include <gmock/gmock.h>

#include "tests/unit/level/gltf_builder.h"

namespace nimbara::level {
namespace {

using testing::UnorderedElementsAre;

// The height of each node's triangle, in metres, equals the node's index.
struct NamedScene : GltfBuilder {
  NamedScene() { json["scenes"][0]["nodes"].clear(); }

  std::size_t add_object(const std::string& name,
                         std::optional<std::size_t> parent = std::nullopt) {
    const auto height = static_cast<float>(json["nodes"].size());
    Json mesh;
    mesh["primitives"][0]["attributes"]["POSITION"] =
        add_positions({0, height, 0, 1, height, 0, 0, height, 1});
    return add_node({{"name", name}, {"mesh", add_item("meshes", mesh)}}, parent);
  }

  // Its triangle spans 2 m around `x`, and reaches a height of 20 m.
  std::size_t add_object_at(const std::string& name, double x,
                            std::optional<std::size_t> parent = std::nullopt) {
    const auto height = static_cast<float>(json["nodes"].size());
    Json mesh;
    mesh["primitives"][0]["attributes"]["POSITION"] =
        add_positions({-1, height, -1, 1, height, 1, 0, 20, 1});
    return add_node(
        {{"name", name}, {"mesh", add_item("meshes", mesh)}, {"translation", {x, 0, 0}}}, parent);
  }

  [[nodiscard]] std::vector<std::size_t> list_solid_nodes() const {
    std::vector<std::size_t> indices;
    for (const Triangle& triangle : import_triangles())
      indices.push_back(triangle[0].z / quanta_per_meter);
    return indices;
  }

  [[nodiscard]] std::size_t count_visible_nodes() const {
    return import_glb().geometry.visual_triangle_count;
  }
};

TEST(CollisionNamesTest, CollisionMeshIsInvisibleAndReplacesTheSiblingOrParentThatItNames) {
  for (const char* name :
       {"House-colonly", "House-convcolonly", "house_Collision", "House_collider", "UCX_House",
        "UCX_House_01", "UBX_House", "USP_House", "ucp_HOUSE"}) {
    for (const bool is_child : {false, true}) {
      NamedScene scene;
      const std::size_t house = scene.add_object("House");
      const std::size_t road = scene.add_object("Road");
      const std::size_t collider =
          scene.add_object(name, is_child ? std::optional(house) : std::nullopt);
      EXPECT_THAT(scene.list_solid_nodes(), UnorderedElementsAre(road, collider)) << name;
      EXPECT_EQ(scene.count_visible_nodes(), 2U) << name;
    }
  }
}

TEST(CollisionNamesTest, CollisionMeshReplacesTheMeshesOfAGroup) {
  NamedScene scene;
  const std::size_t house = scene.add_node({{"name", "House"}});
  scene.add_object("Walls", house);
  const std::size_t stairs = scene.add_object("Stairs-col", house);
  const std::size_t collider = scene.add_object("House_collider", house);
  EXPECT_THAT(scene.list_solid_nodes(), UnorderedElementsAre(stairs, collider));
  EXPECT_EQ(scene.count_visible_nodes(), 2U);
}

TEST(CollisionNamesTest, OtherNamesAreVisibleAndSolid) {
  for (const char* name :
       {"", "Wall-col", "Wall-convcol", "Collision Repair Shop", "collider", "A_colonly_B", ".1"}) {
    NamedScene scene;
    scene.add_object(name);
    EXPECT_EQ(scene.list_solid_nodes().size(), 1U) << name;
    EXPECT_EQ(scene.count_visible_nodes(), 1U) << name;
  }
}

TEST(CollisionNamesTest, NumberSelectsOneCopy) {
  NamedScene scene;
  const std::size_t original = scene.add_object("House");
  scene.add_object("House.001");
  scene.add_object("House_02");
  const std::size_t first_collider = scene.add_object("House-colonly.001");
  const std::size_t second_collider = scene.add_object("UCX_House_02");
  EXPECT_THAT(scene.list_solid_nodes(),
              UnorderedElementsAre(original, first_collider, second_collider));
}

TEST(CollisionNamesTest, PositionSelectsACopyWhateverTheNumbersAre) {
  NamedScene scene;
  scene.add_object_at("Wall", 0);
  const std::size_t distant_wall = scene.add_object_at("Wall.001", 20);
  scene.add_object_at("Wall.002", 40);
  const std::size_t first_part = scene.add_object_at("UCX_Wall", -0.5);
  const std::size_t second_part = scene.add_object_at("UCX_Wall.001", 0.5);
  const std::size_t third_part = scene.add_object_at("UCX_Wall.005", 40);
  const std::size_t barrier = scene.add_object_at("UCX_Wall.006", 25);
  EXPECT_THAT(scene.list_solid_nodes(),
              UnorderedElementsAre(distant_wall, first_part, second_part, third_part, barrier));
}

TEST(CollisionNamesTest, ChildReplacesItsParentWhateverTheNumbersAre) {
  NamedScene scene;
  const std::size_t collider = scene.add_object("Arch-colonly.002", scene.add_object("Arch.001"));
  EXPECT_THAT(scene.list_solid_nodes(), UnorderedElementsAre(collider));
}

TEST(CollisionNamesTest, NumberBeforeTheMarkerNamesItsCopy) {
  for (const char* name : {"House.001-colonly", "UCX_House.001_01"}) {
    for (const bool is_child : {false, true}) {
      NamedScene scene;
      const std::size_t original = scene.add_object("House");
      const std::size_t copy = scene.add_object("House.001");
      const std::size_t collider =
          scene.add_object(name, is_child ? std::optional(copy) : std::nullopt);
      EXPECT_THAT(scene.list_solid_nodes(), UnorderedElementsAre(original, collider)) << name;
    }
  }
}

TEST(CollisionNamesTest, PartBesideItsSiblingDoesNotReplaceTheirGroup) {
  NamedScene scene;
  const std::size_t group = scene.add_node({{"name", "House.002"}});
  scene.add_object_at("House.003", 0, group);
  const std::size_t walls = scene.add_object_at("UCX_House_01.001", 0, group);
  const std::size_t porch = scene.add_object_at("UCX_House_02.001", 4, group);
  const std::size_t fence = scene.add_object_at("Fence.001", 20, group);
  EXPECT_THAT(scene.list_solid_nodes(), UnorderedElementsAre(walls, porch, fence));
}

TEST(CollisionNamesTest, SiblingIsReplacedInsteadOfTheGroupWithItsName) {
  for (const char* number : {"", ".003"}) {
    NamedScene scene;
    const std::size_t instance = scene.add_node({{"name", "House"}});
    scene.add_object_at(std::string("House") + number, 0, instance);
    const std::size_t collider = scene.add_object_at("UCX_House", 0, instance);
    const std::size_t fence = scene.add_object_at("Fence", 9, instance);
    EXPECT_THAT(scene.list_solid_nodes(), UnorderedElementsAre(collider, fence)) << number;
  }
}

TEST(CollisionNamesTest, GroupWithInstancesPassesOnOnlyItsOwnMarker) {
  for (const bool is_group_marked : {false, true}) {
    NamedScene scene;
    const std::size_t group = scene.add_object(is_group_marked ? "Plants-nocol" : "Plants");
    scene.json["meshes"].back()["name"] = "Bush-nocol";
    scene.json["nodes"][group]["extensions"]["EXT_mesh_gpu_instancing"]["attributes"]
              ["TRANSLATION"] = scene.add_positions({5, 0, 0});
    scene.add_object("Hedge", group);
    EXPECT_EQ(scene.list_solid_nodes().size(), is_group_marked ? 0U : 1U);
  }
}

TEST(CollisionNamesTest, ParentWithAnotherNameAndNamesakeInAnotherGroupStaySolid) {
  NamedScene scene;
  const std::size_t terrain = scene.add_object("Terrain");
  const std::size_t collider = scene.add_object("Fence-colonly", terrain);
  const std::size_t fence = scene.add_object("Fence", scene.add_node({{"name", "Farm"}}));
  EXPECT_THAT(scene.list_solid_nodes(), UnorderedElementsAre(terrain, collider, fence));
}

TEST(CollisionNamesTest, UnmarkedDescendantsInheritTheMarkerOfAGroup) {
  NamedScene scene;
  const std::size_t group =
      scene.add_node({{"name", "Oak"}}, scene.add_node({{"name", "Plants-nocol"}}));
  scene.add_object("Leaves", group);
  const std::size_t trunk = scene.add_object("Trunk-col", group);
  EXPECT_THAT(scene.list_solid_nodes(), UnorderedElementsAre(trunk));
  EXPECT_EQ(scene.count_visible_nodes(), 2U);
}

TEST(CollisionNamesTest, MeshNameAppliesIfTheNodeHasNoMarker) {
  NamedScene scene;
  scene.add_object("Bush");
  scene.json["meshes"].back()["name"] = "Leaves-nocol";
  EXPECT_THAT(scene.list_solid_nodes(), testing::IsEmpty());
}

}  // namespace
}  // namespace nimbara::level
