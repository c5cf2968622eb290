#include "tests/support/error_matchers.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::level {
namespace {

using testing::HasSubstr;

class PackedLevelTest : public testing::Test, protected GltfBuilder {
 protected:
  Json import_json() { return Json::parse(decode_glb(import_glb().level.get_bytes()).json); }
};

TEST_F(PackedLevelTest, HashDoesNotDependOnTheContainerOrTheJsonLayout) {
  add_texture({{"bufferView", add_view(png_bytes)}, {"mimeType", "image/png"}});
  const assets::Hash expected_hash = import_glb().level.get_hash();
  json["asset"]["generator"] = "Another exporter";
  json["images"][0] = {{"uri", encode_data_uri(png_bytes)}};
  EXPECT_EQ(import_bytes(make_gltf(encode_data_uri(binary))).level.get_hash(), expected_hash);
  json["images"][0] = {{"uri", "wall.png"}};
  files = {{"city.bin", binary}, {"wall.png", png_bytes}};
  EXPECT_EQ(import_bytes("\xEF\xBB\xBF\r\n" + make_gltf("city.bin")).level.get_hash(),
            expected_hash);
  files["wall.png"] += 'x';
  EXPECT_NE(import_bytes(make_gltf("city.bin")).level.get_hash(), expected_hash);
}

TEST_F(PackedLevelTest, IsSelfContainedAndPacksToItself) {
  add_texture({{"uri", "wall.png"}});
  json["nodes"][0]["name"] = "Wall";
  add_node({{"mesh", 0}, {"name", "Wall-colonly"}, {"scale", {2, 2, 2}}});
  files = {{"city.bin", binary}, {"wall.png", png_bytes}};
  const ImportedLevel first = import_bytes(make_gltf("city.bin"));
  files.clear();
  const ImportedLevel second = import_bytes(std::string(first.level.get_bytes()));
  EXPECT_EQ(second.level.get_bytes(), first.level.get_bytes());
  EXPECT_EQ(second.geometry, first.geometry);
  EXPECT_THAT(std::string(second.level.get_bytes()), HasSubstr(png_bytes));
}

TEST_F(PackedLevelTest, CollisionNodeHasNoMeshForARenderer) {
  json["nodes"][0]["name"] = "UCX_Wall";
  EXPECT_EQ(import_json()["nodes"][0],
            Json::parse(
                R"({"name": "UCX_Wall", "extensions": {"NIMBARA_level": {"collisionMesh": 0}}})"));
}

TEST_F(PackedLevelTest, MissingImageIsAnError) {
  add_texture({{"uri", "wall.png"}});
  EXPECT_THAT([&] { return import_glb(); },
              throws_error_containing("\"wall.png\": the file does not exist"));
}

TEST_F(PackedLevelTest, TextureWithoutAnImageGivesAnUntexturedMaterial) {
  add_texture({{"uri", "wall.png"}});
  json["textures"][0].erase("source");
  EXPECT_FALSE(import_json().contains("images"));
  EXPECT_EQ(import_json()["materials"][0]["pbrMetallicRoughness"], Json::object());
}

TEST_F(PackedLevelTest, RemovesOnlyUnknownExtensions) {
  json["materials"][0]["extensions"] =
      Json::parse(R"({"KHR_materials_unlit": {}, "VENDOR_audio": {"uri": "a.mp3"}})");
  EXPECT_EQ(import_json()["materials"][0]["extensions"],
            Json::parse(R"({"KHR_materials_unlit": {}})"));
  EXPECT_EQ(import_json()["extensionsUsed"], Json::array({"KHR_materials_unlit", "NIMBARA_level"}));
}

TEST_F(PackedLevelTest, GeometryRequiresAPackedLevel) {
  EXPECT_THAT([&] { return derive_geometry(make_glb()); },
              throws_error_containing("not a packed level"));
}

TEST(LevelTest, HashIsSha256) {
  EXPECT_EQ(assets::format_hash(Level("abc").get_hash()),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

}  // namespace
}  // namespace nimbara::level
