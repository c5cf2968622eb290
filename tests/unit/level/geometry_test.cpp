#include <cmath>

#include "level/limits.h"
#include "tests/support/error_matchers.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::level {
namespace {

using testing::ElementsAre;

class LevelGeometryTest : public testing::Test, protected GltfBuilder {};

TEST_F(LevelGeometryTest, ConvertsToTheAxesOfTheCity) {
  json["nodes"][0]["translation"] = {10, 20, 30};
  const LevelGeometry geometry = import_glb().geometry;
  EXPECT_THAT(geometry.collision_triangles,
              ElementsAre(make_triangle({10, -30, 20, 11, -30, 20, 10, -28, 20})));
  EXPECT_EQ(geometry.bounds, (Bounds{make_position(10, -30, 20), make_position(11, -28, 20)}));
  EXPECT_EQ(geometry.visual_triangle_count, 1U);
}

TEST_F(LevelGeometryTest, AppliesScaleRotationTranslationAndThenTheParent) {
  const std::size_t parent =
      add_node({{"matrix", {2, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, 7, 0, 1}}});
  add_node({{"mesh", 0},
            {"scale", {3, 1, 1}},
            {"rotation", {0, 0.7071, 0, 0.7071}},
            {"translation", {5, 0, 0}}},
           parent);
  EXPECT_THAT(import_triangles(),
              ElementsAre(default_triangle, make_triangle({10, 0, 7, 10, 3, 7, 6, 0, 7})));
}

TEST_F(LevelGeometryTest, NegativeScalePreservesTheFrontFace) {
  json["nodes"][0]["scale"] = {-1, 1, 1};
  add_node({{"mesh", 0}, {"scale", {1, 1, -1}}}, 0);
  EXPECT_THAT(import_triangles(), ElementsAre(make_triangle({0, 0, 0, 0, 2, 0, -1, 0, 0}),
                                              make_triangle({0, 0, 0, -1, 0, 0, 0, -2, 0})));
}

TEST_F(LevelGeometryTest, TriangulatesStripsAndFansCounterclockwise) {
  get_primitive()["attributes"]["POSITION"] = add_positions({0, 0, 0, 1, 0, 0, 0, 0, -2, 1, 0, -2});
  get_primitive()["mode"] = 5;
  EXPECT_THAT(import_triangles(),
              ElementsAre(default_triangle, make_triangle({1, 0, 0, 1, 2, 0, 0, 2, 0})));
  get_primitive()["mode"] = 6;
  get_primitive()["indices"] =
      add_accessor(encode_numbers<std::uint8_t>({0, 1, 3, 2}), 5121, "SCALAR", 4);
  EXPECT_THAT(import_triangles(), ElementsAre(make_triangle({0, 0, 0, 1, 0, 0, 1, 2, 0}),
                                              make_triangle({0, 0, 0, 1, 2, 0, 0, 2, 0})));
}

TEST_F(LevelGeometryTest, ReadsIndicesOf16And32Bits) {
  for (const std::size_t accessor :
       {add_accessor(encode_numbers<std::uint16_t>({1, 2, 0}), 5123, "SCALAR", 3),
        add_accessor(encode_numbers<std::uint32_t>({1, 2, 0}), 5125, "SCALAR", 3)}) {
    get_primitive()["indices"] = accessor;
    EXPECT_THAT(import_triangles(), ElementsAre(make_triangle({1, 0, 0, 0, 2, 0, 0, 0, 0})));
  }
}

TEST_F(LevelGeometryTest, ReadsInterleavedPositions) {
  const std::size_t view = add_view(encode_numbers<float>({9, 0, 0, 0, 9, 1, 0, 0, 9, 0, 0, -2}));
  json["bufferViews"][view]["byteStride"] = 16;
  json["accessors"][0].update({{"bufferView", view}, {"byteOffset", 4}});
  EXPECT_THAT(import_triangles(), ElementsAre(default_triangle));
}

TEST_F(LevelGeometryTest, ReadsQuantizedPositions) {
  json["extensionsRequired"] = json["extensionsUsed"] = {"KHR_mesh_quantization"};
  const std::size_t accessor = add_accessor(
      encode_numbers<std::int16_t>({0, 0, 0, 32'767, 0, 0, 0, 0, -32'768}), 5122, "VEC3", 3);
  get_primitive()["attributes"]["POSITION"] = accessor;
  EXPECT_THAT(import_triangles(),
              ElementsAre(make_triangle({0, 0, 0, 32'767, 0, 0, 0, 32'768, 0})));
  json["accessors"][accessor]["normalized"] = true;
  json["nodes"][0]["scale"] = {100, 100, 100};
  EXPECT_THAT(import_triangles(), ElementsAre(make_triangle({0, 0, 0, 100, 0, 0, 0, 100, 0})));
  EXPECT_THAT(std::string(import_glb().level.get_bytes()),
              testing::HasSubstr(R"("extensionsRequired":["KHR_mesh_quantization"])"));
}

TEST_F(LevelGeometryTest, ReadsSparsePositionsWithAndWithoutABufferView) {
  json["accessors"][0]["sparse"] = {
      {"count", 2},
      {"indices",
       {{"bufferView", add_view(encode_numbers<std::uint16_t>({0, 2, 1}))},
        {"componentType", 5123}}},
      {"values", {{"bufferView", add_view(encode_numbers<float>({0, 4, 0, 0, 0, -5}))}}}};
  EXPECT_THAT(import_triangles(), ElementsAre(make_triangle({0, 0, 4, 1, 0, 0, 0, 5, 0})));
  json["accessors"][0].erase("bufferView");
  EXPECT_THAT(import_triangles(), ElementsAre(make_triangle({0, 0, 4, 0, 0, 0, 0, 5, 0})));
  json["accessors"][0]["sparse"]["indices"]["byteOffset"] = 2;
  EXPECT_THAT([&] { return import_glb(); }, throws_error_containing("expected increasing indices"));
}

TEST_F(LevelGeometryTest, ExpandsGpuInstancesInsideTheNodeTransform) {
  const std::size_t translations = add_positions({0, 1, 0, 0, 2, 0});
  json["nodes"][0]["scale"] = {1, 10, 1};
  json["nodes"][0]["extensions"]["EXT_mesh_gpu_instancing"]["attributes"]["TRANSLATION"] =
      translations;
  EXPECT_THAT(import_triangles(), ElementsAre(make_triangle({0, 0, 10, 1, 0, 10, 0, 2, 10}),
                                              make_triangle({0, 0, 20, 1, 0, 20, 0, 2, 20})));
  json["accessors"][translations].erase("bufferView");
  json["accessors"][translations]["count"] = max_mesh_instance_count;
  add_node({{"mesh", 0}});
  EXPECT_THAT([&] { return import_glb(); },
              throws_error_containing("mesh instance count reaches 200001"));
}

TEST_F(LevelGeometryTest, OmitsLinesDegenerateTrianglesAndOtherScenes) {
  const std::size_t collinear_positions = add_positions({0, 0, 0, 1, 1, 1, 2, 2, 2});
  json["meshes"][0]["primitives"].push_back({{"attributes", {{"POSITION", collinear_positions}}}});
  json["meshes"][0]["primitives"].push_back({{"attributes", {{"POSITION", 0}}}, {"mode", 3}});
  add_node({{"mesh", 0}});
  json["scene"] = add_item("scenes", {{"nodes", {0}}});
  EXPECT_THAT(import_triangles(), ElementsAre(default_triangle));
  EXPECT_EQ(import_glb().geometry.visual_triangle_count, 2U);
}

TEST_F(LevelGeometryTest, AcceptsATriangleThatSpansTheCoordinateRange) {
  get_primitive()["attributes"]["POSITION"] =
      add_positions({-5e5, 0, 5e5, 5e5, 0, 5e5, -5e5, 0, -5e5});
  EXPECT_THAT(import_triangles(),
              ElementsAre(make_triangle({-5e5, -5e5, 0, 5e5, -5e5, 0, -5e5, 5e5, 0})));
}

}  // namespace
}  // namespace nimbara::level
