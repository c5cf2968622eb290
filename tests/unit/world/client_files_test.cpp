#include "world/client_files.h"

#include <fmt/core.h>

#include "assets/client_directory.h"
#include "protocol/codec/client_definition.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::world {
namespace {

namespace fs = std::filesystem;

class ClientFilesTest : public testing::Test {
 protected:
  void save_client_file(const std::string& path, const std::string& bytes = "text") {
    level::write_file(directory_.get_path() / path, bytes);
    fs::last_write_time(directory_.get_path() / path, save_time_ += 1s);
  }

  World build_world(const std::string& text = "") {
    World world = parse_world(
        {{"world.toml",
          "bounds_m = [0, 0, 20, 20]\nspawn_points = [{ position_m = [1, 1] }]\n" + text}});
    chunks_ = files_.add_files(world);
    return world;
  }

  void expect_error(const std::string& text, const std::string& expected_text) {
    EXPECT_THAT([&] { return build_world(text); }, throws_error_containing(expected_text));
  }

  TemporaryDirectory directory_;
  fs::file_time_type save_time_ = fs::file_time_type::clock::now() - 1h;
  ClientFiles files_{directory_.get_path()};
  assets::ChunkMap chunks_;
};

TEST_F(ClientFilesTest, ListsOnlyTheServedFormatsOfClientDirectories) {
  EXPECT_FALSE(build_world().definition.has_client_directory());
  for (const char* path :
       {"client/main.js", "client/icons/Café 1.PNG", "features/fuel/client/pump.css",
        "client/key.pem", "client/.secret.json", "client/.git/a.js", "client/node_modules/a.js",
        "console/access.json", "features/fuel/prices.json", "features/.old/client/a.js"})
    save_client_file(path, path);
  save_client_file("client/empty.js", "");
  const proto::WorldDefinition definition = build_world().definition;
  std::vector<std::string> paths;
  for (const proto::ClientDirectory::File& file : definition.client_directory().files()) {
    paths.push_back(file.path());
    EXPECT_EQ(assets::assemble_asset(file.asset(), chunks_),
              file.path() == "client/empty.js" ? "" : file.path());
  }
  EXPECT_THAT(paths, testing::ElementsAre("client/empty.js", "client/icons/Café 1.PNG",
                                          "client/main.js", "features/fuel/client/pump.css"));
  EXPECT_EQ(assets::list_chunks(definition).size(), 3U);
  const proto::ClientDirectory sent = make_client_definition(definition).client_directory();
  EXPECT_EQ(sent.hash(), definition.client_directory().hash());
  EXPECT_EQ(sent.files_size(), 0);
}

TEST_F(ClientFilesTest, HashFollowsEachEditRenameAndRemoval) {
  std::set<std::string> hashes;
  const auto expect_new_hash = [&] {
    EXPECT_EQ(files_.take_file_change(), !hashes.empty());
    EXPECT_TRUE(hashes.insert(build_world().definition.client_directory().hash()).second);
    EXPECT_FALSE(files_.take_file_change());
  };
  expect_new_hash();
  save_client_file("client/a.js", "1");
  save_client_file("client/b.js", "1");
  expect_new_hash();
  save_client_file("client/a.js", "2");
  expect_new_hash();
  fs::rename(directory_.get_path() / "client/a.js", directory_.get_path() / "client/c.js");
  expect_new_hash();
  fs::remove(directory_.get_path() / "client/b.js");
  expect_new_hash();
}

TEST_F(ClientFilesTest, RefusesSymbolicLinks) {
  save_client_file("console/access.json");
  save_client_file("client/main.js");
  for (const auto& [link, target] : {std::pair{"client/a.json", "../console/access.json"},
                                     std::pair{"client/b", "../console"}}) {
    fs::create_symlink(target, directory_.get_path() / link);
    expect_error("", std::string(link) + ": client files are public, so a symbolic link");
    fs::remove(directory_.get_path() / link);
  }
}

TEST_F(ClientFilesTest, RefusesFilesAboveTheLimits) {
  const auto add_sparse_file = [&](const std::string& path, std::size_t byte_count) {
    save_client_file(path);
    fs::resize_file(directory_.get_path() / path, byte_count);
  };
  add_sparse_file("client/0.bin", assets::max_client_file_byte_count + 1);
  expect_error("", "client/0.bin: the file has 67108865 bytes; the limit is 67108864");
  for (int index = 0; index < 5; ++index)
    add_sparse_file(fmt::format("client/{}.bin", index), assets::max_client_file_byte_count);
  expect_error("", "there are 5 client files with 335544320 bytes; the limits are 2048 and");
  for (std::size_t index = 0; index <= assets::max_client_file_count; ++index)
    save_client_file(fmt::format("client/{}.bin", index), "");
  expect_error("", "there are 2049 client files");
}

TEST_F(ClientFilesTest, RefusesAModelWhoseBufferOrImageIsMissing) {
  save_client_file("client/models/a.gltf", R"({"asset": {"version": "2.0"},
      "buffers": [{"uri": "a%20b.bin"}, {"uri": "data:,"}],
      "images": [{"uri": "..\\100%.png"}, {"bufferView": 0}]})");
  const std::string type = "[types.character]\nmodel = 'client/models/a.gltf'";
  save_client_file("client/models/A b.bin");
  expect_error(type, R"(client/models/a.gltf: the model uses "client/models/a b.bin", which is )"
                     R"(not a client file; did you mean "client/models/A b.bin"?)");
  save_client_file("client/models/a b.bin");
  expect_error(type, R"(the model uses "client/100%.png")");
  save_client_file("client/100%.png");
  EXPECT_NO_THROW(build_world(type));
  expect_error(type + "\nicon = 'client/100%.PNG'",
               R"(but it is missing; did you mean "client/100%.png"?)");
}

TEST_F(ClientFilesTest, AppearanceErrorsNameTheFileAndTheKey) {
  save_client_file("client/a.gltf", R"({"asset": {"version": "2.0"}, "nodes": [{"name": "Head"}],
                                        "animations": [{"name": "Walk"}]})");
  const std::string type =
      "[types.character]\nfields.hat = { type = 'text', visibility = 'public' }\n";
  const std::string model = type + "model = './client/a.gltf'\n";
  const World world = build_world(model + "clips.walk = 'Walk'\nattachments.hat = 'Head'");
  EXPECT_EQ(world.content.types(0).appearance().ShortDebugString(),
            R"(model_path: "client/a.gltf" clips { key: "walk" value: "Walk" } )"
            R"(attachments { key: "hat" value: "Head" })");

  expect_error(type + "model = 'map/a.glb'",
               "world.toml:5: types.character.model: expected a path");
  expect_error(type + "icon = 'client/a.gltf'", "icon: expected one of the extensions .svg");
  expect_error(type + "clips.walk = 'Walk'", "model: this required key is missing");
  expect_error(type + "sounds.use = 'client/b.ogg'",
               "client/b.ogg: types.character.sounds.use names this file, but it is missing");
  expect_error(model + "clips.wlak = 'Walk'", "did you mean \"walk\"");
  expect_error(model + "clips.walk = 'Wall'",
               R"(client/a.gltf: types.character.clips.walk is "Wall", but the model has no such )"
               R"(animation; did you mean "Walk"?)");
  expect_error(model + "attachments.hat = 'Foot'", "the model has no such node");
  expect_error(model + "attachments.cap = 'Head'", "cap: expected the name of a public text field");

  save_client_file("client/b.glb", "glTF");
  expect_error("", "client/b.glb: the game page can't use this glTF model: a GLB header is");
  save_client_file("client/b.glb", R"({"asset": {"version": "2.0"},
                                       "extensionsRequired": ["KHR_draco_mesh_compression"]})");
  expect_error("", "export the model without KHR_draco_mesh_compression");
}

}  // namespace
}  // namespace nimbara::world
