#include "world/model_summary.h"

#include <nlohmann/json.hpp>

#include "level/glb_container.h"
#include "level/json_element.h"
#include "level/uri.h"

namespace nimbara::world {
namespace {

constexpr std::string_view compression_extensions[] = {
    "KHR_draco_mesh_compression", "EXT_meshopt_compression", "KHR_meshopt_compression",
    "KHR_texture_basisu"};

std::vector<std::string> list_names(const level::JsonElement& root, std::string_view key) {
  std::vector<std::string> names;
  for (std::size_t index = 0; index < root.count_items(key); ++index) {
    const std::string_view name = root.get_item(key, index).get_name();
    if (!name.empty()) names.emplace_back(name);
  }
  return names;
}

std::vector<std::string> list_part_paths(const level::JsonElement& root) {
  std::vector<std::string> paths;
  for (const std::string_view key : {"buffers", "images"}) {
    for (std::size_t index = 0; index < root.count_items(key); ++index) {
      const auto uri = root.get_item(key, index).find_member("uri");
      if (uri && !uri->get_string().starts_with("data:"))
        paths.push_back(level::decode_relative_uri(*uri));
    }
  }
  return paths;
}

}  // namespace

ModelSummary summarize_model(std::string_view bytes) try {
  const nlohmann::json document =
      level::parse_json(level::has_glb_magic(bytes) ? level::decode_glb(bytes).json : bytes);
  const level::JsonElement root(document);
  const level::JsonElement version = root.get_member("asset").get_member("version");
  if (!version.get_string().starts_with("2.")) version.throw_error("expected glTF 2");
  for (std::size_t index = 0; index < root.count_items("extensionsRequired"); ++index) {
    const level::JsonElement extension = root.get_item("extensionsRequired", index);
    if (std::ranges::count(compression_extensions, extension.get_string()) > 0)
      extension.throw_error("export the model without " + extension.get_string());
  }
  return {list_names(root, "animations"), list_names(root, "nodes"), list_part_paths(root)};
} catch (const std::runtime_error& error) {
  throw std::runtime_error(std::string("the game page can't use this glTF model: ") + error.what());
}

}  // namespace nimbara::world
