// glTF files, and the stored assets that `apply` derives from them.
#include <zstd.h>

#include "core/check.h"
#include "level/json_element.h"
#include "level/level_codec.h"
#include "storage/encoding.h"
#include "tests/fuzz/targets/fuzz_target.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::fuzz {
namespace {

using level::Json;

level::GltfBuilder make_example_file() {
  level::GltfBuilder file;
  file.files = {{"a b.png", level::png_bytes}, {"fallback.png", level::png_bytes}};
  file.add_texture({{"uri", "fallback.png"}});
  file.add_texture({{"bufferView", file.add_view(level::png_bytes)}});
  file.add_texture({{"uri", "a%20b.png"}});
  file.json["textures"][0]["extensions"]["EXT_texture_webp"]["source"] = 1;
  file.json["extensionsRequired"] = {"EXT_mesh_gpu_instancing"};
  file.json["bufferViews"][0]["byteStride"] = 12;
  file.json["accessors"][0]["sparse"] = {
      {"count", 1},
      {"indices", {{"bufferView", file.add_view("\x01")}, {"componentType", 5121}}},
      {"values", {{"bufferView", 0}, {"byteOffset", 12}}}};
  file.get_primitive()["indices"] = file.add_accessor({0, 1, 2, 1}, 5121, "SCALAR", 4);
  file.get_primitive()["mode"] = 5;
  file.add_node(Json::parse(R"({"name": "A", "mesh": 0, "translation": [1, 2, 3], "weights": [0],
      "rotation": [0, 1, 0, 0], "scale": [-1, 1, 1], "extras": {"a": 1}})"));
  file.add_node(Json::parse(R"({"name": "UCX_A_01", "mesh": 0,
      "matrix": [1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1],
      "extensions": {"EXT_mesh_gpu_instancing": {"attributes": {"TRANSLATION": 0}}}})"),
                1);
  return file;
}

const level::GltfBuilder& get_example_file() {
  static const level::GltfBuilder file = make_example_file();
  return file;
}

bool check_import(std::string bytes) {
  std::optional<level::ImportedLevel> imported;
  try {
    imported = get_example_file().import_bytes(std::move(bytes));
  } catch (const std::runtime_error&) {
    return false;
  }
  // The resource reader is empty, so a remaining file URI throws.
  const level::ImportedLevel repacked =
      level::import_level({std::string(imported->level.get_bytes())});
  NIMBARA_CHECK(repacked.level.get_hash() == imported->level.get_hash(),
                "packing is not idempotent");
  return true;
}

// The file is the concatenation of the payloads.
bool run_level(const Input& input) {
  std::string bytes;
  for (const Step& step : input) bytes += step.payload;
  return check_import(std::move(bytes));
}

std::vector<Input> make_level_seeds() {
  const level::GltfBuilder& file = get_example_file();
  return {{{0, file.make_glb()}},
          {{0, file.make_gltf(level::encode_data_uri(file.binary))}},
          {{0, std::string(file.import_glb().level.get_bytes())}}};
}

void append_values(Json& value, std::vector<Json*>& values) {
  values.push_back(&value);
  if (!value.is_structured()) return;
  for (Json& child : value) append_values(child, values);
}

// `control` selects a value of a valid document, and the payload is the JSON that replaces it.
bool run_level_value(const Input& input) {
  level::GltfBuilder file = get_example_file();
  for (const Step& step : input) {
    std::vector<Json*> values;
    append_values(file.json, values);
    try {
      *values[step.control % values.size()] = level::parse_json("{\"\":" + step.payload + "}")[""];
    } catch (const std::runtime_error&) {
      return false;
    }
  }
  return check_import(file.make_glb());
}

std::vector<Input> make_level_value_seeds() {
  Json json = get_example_file().json;
  std::vector<Json*> values;
  append_values(json, values);
  std::vector<Input> seeds(values.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    seeds[index] = {{static_cast<std::uint8_t>(index), values[index]->dump()}};
  }
  return seeds;
}

// The first payload is an asset's body, which the target compresses. An odd `control` selects a
// navmesh instead of triangles.
bool run_level_asset(const Input& input) {
  if (input.empty()) return false;
  const std::string& body = input[0].payload;
  std::string frame(ZSTD_compressBound(body.size()), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), body.data(), body.size(), 1));
  std::string asset;
  storage::append_integer(asset, level::asset_format_version);
  asset += frame;
  try {
    if (input[0].control % 2 == 0) {
      const std::vector<level::Triangle> triangles = level::decode_triangles(asset);
      NIMBARA_CHECK(level::decode_triangles(level::encode_triangles(triangles)) == triangles,
                    "a round trip changes the triangles");
    } else {
      const level::Navmesh navmesh = level::decode_navmesh(asset);
      NIMBARA_CHECK(level::decode_navmesh(level::encode_navmesh(navmesh)) == navmesh,
                    "a round trip changes the navmesh");
    }
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

std::vector<Input> make_level_asset_seeds() {
  std::string navmesh_body(sizeof(Vector3) + (2 * sizeof(std::uint32_t)), '\1');
  storage::append_integer<std::uint32_t>(navmesh_body, 4);
  return {{{0, std::string(2 * sizeof(level::Triangle), '\1')}}, {{1, navmesh_body + "tile"}}};
}

}  // namespace

std::vector<Target> list_level_targets() {
  return {{"level", nullptr, run_level, make_level_seeds},
          {"level_value", nullptr, run_level_value, make_level_value_seeds},
          {"level_asset", nullptr, run_level_asset, make_level_asset_seeds}};
}

}  // namespace nimbara::fuzz
