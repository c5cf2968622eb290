#include "level/limits.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::level {
namespace {

namespace fs = std::filesystem;

class LevelSourceFilesTest : public testing::Test, protected GltfBuilder {
 protected:
  LevelSourceFilesTest() { write_file(world_directory / "world.toml", ""); }

  std::vector<Triangle> import_with_uri(const std::string& uri) {
    write_file(file, make_gltf(uri));
    return import_level_file(file, find_root_directory(file)).geometry.collision_triangles;
  }

  void expect_error(const std::string& uri, const std::string& expected_text) {
    EXPECT_THAT([&] { return import_with_uri(uri); }, throws_error_containing(expected_text))
        << uri;
  }

  TemporaryDirectory directory;
  fs::path world_directory = directory.get_path() / "world";
  fs::path file = world_directory / "map/city.gltf";
};

TEST_F(LevelSourceFilesTest, DecodesRelativeUris) {
  for (const auto& [uri, path] :
       std::map<std::string, std::string>{{"caf%C3%a9%20a+b.bin", "map/café a+b.bin"},
                                          {"größe 100%.BIN", "map/größe 100%.BIN"},
                                          {"%2520.bin", "map/%20.bin"},
                                          {"data\\city.bin", "map/data/city.bin"},
                                          {"../shared.bin", "shared.bin"}}) {
    write_file(world_directory / path, binary);
    EXPECT_THAT(import_with_uri(uri), testing::ElementsAre(default_triangle)) << uri;
  }
}

TEST_F(LevelSourceFilesTest, RefusesFilesOutsideTheWorldDirectory) {
  const fs::path outside_file = directory.get_path() / "world2/a.bin";
  write_file(outside_file, binary);
  fs::create_symlink(outside_file, world_directory / "link.bin");
  fs::create_directory_symlink(outside_file.parent_path(), world_directory / "linked");
  for (const char* uri :
       {"../../world2/a.bin", "%2e%2e%2f../world2/a.bin", "../link.bin", "../linked/a.bin"}) {
    expect_error(uri, "is outside the directory");
  }
  for (const std::string& uri : {outside_file.string(), "file://" + outside_file.string(),
                                 std::string("C:\\a.bin"), std::string("../world.toml%00.bin")}) {
    expect_error(uri, "city.gltf: buffers[0].uri: expected a relative path");
  }
}

TEST_F(LevelSourceFilesTest, RootIsTheDirectoryOfAFileWithoutAWorld) {
  fs::remove(world_directory / "world.toml");
  write_file(world_directory / "shared.bin", binary);
  expect_error("../shared.bin", "is outside the directory");
}

TEST_F(LevelSourceFilesTest, RefusesOtherFilesOfTheWorld) {
  write_file(world_directory / "credentials/key.pem", binary);
  fs::create_symlink("credentials/key.pem", world_directory / "link.bin");
  fs::create_directory(world_directory / "directory.bin");
  expect_error("../credentials/key.pem", "the file extension is \".pem\"");
  expect_error("../link.bin", "the file extension is \".pem\"");
  expect_error("../directory.bin", "not a regular file");
}

TEST_F(LevelSourceFilesTest, ByteLimitAppliesToTheSumOfTheFiles) {
  write_file(world_directory / "large.bin", binary);
  fs::resize_file(world_directory / "large.bin", max_level_byte_count);
  expect_error("../large.bin", "the source files' byte count");
}

}  // namespace
}  // namespace nimbara::level
