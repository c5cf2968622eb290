#include "level/limits.h"
#include "tests/support/error_matchers.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::level {
namespace {

class InvalidLevelTest : public testing::Test, protected GltfBuilder {
 protected:
  void expect_error(const std::string& bytes, const std::string& expected_text) {
    EXPECT_THAT([&] { return import_bytes(bytes); }, throws_error_containing(expected_text));
  }
};

TEST_F(InvalidLevelTest, ErrorNamesThePropertyAndTheCause) {
  const Json valid_json = json;
  for (const auto& [pointer, value, expected_text] : std::vector<std::array<std::string, 3>>{
           {"/asset/version", R"("1.0")", R"(glTF "1.0" is unsupported)"},
           {"/asset/minVersion", R"("2.1")", R"(asset.minVersion: glTF "2.1")"},
           {"/extensionsRequired", R"(["KHR_draco_mesh_compression"])",
            R"("KHR_draco_mesh_compression" is unsupported; export without compression)"},
           {"/extensions/NIMBARA_level/version", "2", "level format 2 is unsupported"},
           {"/scene", "1", "scenes: item 1 is missing"},
           {"/scenes/0/nodes", "[]", "the scene has no triangles"},
           {"/nodes/0/children", "[0]", "nodes[0]: the node has two parents or is in a cycle"},
           {"/nodes/0/mesh", "1", "nodes[0].mesh: index 1 is out of range"},
           {"/nodes/0/mesh", R"("0")", "nodes[0].mesh: expected a number"},
           {"/nodes/0/scale", "[1, 1]", R"("scale" has 2 numbers; expected 3)"},
           {"/nodes/0/rotation", "[0, 0, 0, 0]", "expected a unit quaternion"},
           {"/nodes/0/matrix", "[1,0,0,5, 0,1,0,0, 0,0,1,0, 0,0,0,1]", "not affine"},
           {"/nodes/0/translation", "[500000, 0, 0]", "a vertex has the coordinate 500001"},
           {"/nodes/0/skin", "0", "cannot be solid"},
           {"/nodes/0", R"({"name": "Box-colonly"})",
            R"("Box-colonly": a collision node needs a mesh)"},
           {"/nodes/0/name", '"' + std::string(1025, 'a') + '"', "name's byte count reaches 1025"},
           {"/meshes/0/weights", "[0.5]", "cannot be solid"},
           {"/meshes/0/primitives/0/mode", "7", "unknown mode 7"},
           {"/meshes/0/primitives/0/material", "0", "material: index 0 is out of range"},
           {"/meshes/0/primitives/0/indices", "0", "expected an accessor of type SCALAR"},
           {"/accessors/0/count", "2", "the vertex count 2 is not a multiple of 3"},
           {"/accessors/0/count", "6", "accessors[0]: 72 bytes at offset 0 exceed the 36 bytes"},
           {"/accessors/0/count", "18446744073709551615", "expected an integer"},
           {"/accessors/0/byteOffset", "-4", "expected an integer"},
           {"/accessors/0/componentType", "5124", "unknown componentType 5124"},
           {"/bufferViews/0/byteStride", "8", "byteStride 8 is less than"},
           {"/bufferViews/0/byteOffset", "4", "bufferViews[0]: 36 bytes at offset 4 exceed"},
           {"/buffers/0/byteLength", "40", "byteLength is 40, but the data has 36 bytes"},
           {"/buffers/0/uri", R"("a.bin")", R"("a.bin": the file does not exist)"},
           {"/buffers/0/uri", R"("data:;base64,AA!A")", "invalid Base64 at offset 2"},
           {"/materials/0/normalTexture/index", "0", "materials[0]: normalTexture.index"}}) {
    json = valid_json;
    json[Json::json_pointer(pointer)] = Json::parse(value);
    expect_error(make_glb(), expected_text);
  }
}

TEST_F(InvalidLevelTest, RejectsInvalidVertexData) {
  get_primitive()["attributes"]["POSITION"] = add_positions({0, 0, 0, 1, 0, 0, 0, NAN, 1});
  expect_error(make_glb(), "nan");
  get_primitive()["indices"] =
      add_accessor(encode_numbers<std::uint8_t>({0, 1, 3}), 5121, "SCALAR", 3);
  expect_error(make_glb(), "meshes[0]: vertex index 3 is out of range for 3 vertices");
  get_primitive()["attributes"]["NORMAL"] = add_positions({0, 1, 0});
  expect_error(make_glb(), "NORMAL: the accessor has 1 elements, but POSITION has 3");
}

TEST_F(InvalidLevelTest, RejectsEveryTruncation) {
  for (const std::string& bytes : {make_glb(), make_gltf(encode_data_uri(binary))}) {
    for (std::size_t byte_count = 0; byte_count < bytes.size(); ++byte_count) {
      expect_error(bytes.substr(0, byte_count), has_glb_magic(bytes) ? "GLB header" : "JSON");
    }
  }
}

TEST_F(InvalidLevelTest, RejectsOtherFileFormats) {
  expect_error("v 0 0 0\n", "not glTF");
  expect_error(make_glb().replace(4, 1, "\x01"), "GLB version 1 is unsupported");
  expect_error(make_glb().replace(15, 1, "\x01"), "a GLB chunk declares");
  add_texture({{"uri", encode_data_uri("<svg/>")}});
  expect_error(make_glb(), "images[0]: the data is not PNG, JPEG or WebP");
}

TEST_F(InvalidLevelTest, TriangleLimitCountsInstancesBeforeReadingVertices) {
  json["accessors"][0].erase("bufferView");
  json["accessors"][0]["count"] = 3 * (max_triangle_count / 2 + 1);
  json["nodes"][0]["translation"] = {1e9, 0, 0};
  add_node({{"mesh", 0}});
  expect_error(make_glb(), "visual triangle count reaches 2000002, above the limit of 2000000");
  json["meshes"][0]["name"] = "UCX_Terrain";
  expect_error(make_glb(), "collision triangle count reaches 2000002");
}

TEST_F(InvalidLevelTest, LimitsTheDepthAndCountOfNodes) {
  for (std::size_t index = 1; index < max_node_depth; ++index) add_node({{"mesh", 0}}, index - 1);
  EXPECT_EQ(import_triangles().size(), max_node_depth);
  add_node({{"mesh", 0}}, max_node_depth - 1);
  expect_error(make_glb(), "the node depth reaches 129");
  json["nodes"][max_node_count] = Json::object();
  expect_error(make_glb(), "the node count reaches 200001");
}

TEST_F(InvalidLevelTest, JsonLimitsIgnoreTheContentsOfStrings) {
  json["nodes"][0]["name"] = '"' + std::string(100, '[');
  EXPECT_EQ(import_triangles().size(), 1U);
  expect_error(R"({"a\\":)" + std::string(100'000, '['), "the JSON nesting depth reaches 65");
  expect_error("{" + std::string(max_json_value_count, ','), "the JSON value count");
}

TEST_F(InvalidLevelTest, OverlappingViewsCannotExceedThePackedByteLimit) {
  const Json view = json["bufferViews"].at(add_view(std::string(1U << 20U, '\0')));
  for (int index = 0; index < 512; ++index) {
    Json accessor = json["accessors"][0];
    accessor["bufferView"] = add_item("bufferViews", view);
    add_item("accessors", accessor);
  }
  expect_error(make_glb(), "the packed level's byte count");
}

}  // namespace
}  // namespace nimbara::level
