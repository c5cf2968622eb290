// Generates glTF files for tests.
#pragma once

#include <openssl/evp.h>

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "level/glb_container.h"
#include "level/importer.h"

namespace nimbara::level {

using Json = nlohmann::json;

inline const std::string png_bytes = "\x89PNG\r\n\x1A\npixels";

template <typename Number>
std::string encode_numbers(const std::vector<Number>& numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(Number)};
}

inline std::string encode_data_uri(const std::string& bytes) {
  std::string text(bytes.size() / 3 * 4 + 5, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size()));
  return "data:application/octet-stream;base64," + text;
}

inline void write_file(const std::filesystem::path& path, std::string_view bytes) {
  std::filesystem::create_directories(path.parent_path());
  std::ofstream(path, std::ios::binary) << bytes;
}

// The arguments are in metres, in the city's axes.
inline Vector3 make_position(double x, double y, double z) {
  return {to_quanta(x), to_quanta(y), to_quanta(z)};
}

inline Triangle make_triangle(const std::array<double, 9>& meters) {
  return {make_position(meters[0], meters[1], meters[2]),
          make_position(meters[3], meters[4], meters[5]),
          make_position(meters[6], meters[7], meters[8])};
}

inline const Triangle default_triangle = make_triangle({0, 0, 0, 1, 0, 0, 0, 2, 0});

// Starts with node 0, whose mesh 0 is default_triangle in accessor 0.
struct GltfBuilder {
  GltfBuilder() { add_positions({0, 0, 0, 1, 0, 0, 0, 0, -2}); }

  std::size_t add_item(const char* key, Json item) {
    json[key].push_back(std::move(item));
    return json[key].size() - 1;
  }

  std::size_t add_view(const std::string& bytes) {
    binary.resize(align_byte_count(binary.size()));
    const std::size_t offset = binary.size();
    binary += bytes;
    json["buffers"][0]["byteLength"] = binary.size();
    return add_item("bufferViews",
                    {{"buffer", 0}, {"byteOffset", offset}, {"byteLength", bytes.size()}});
  }

  std::size_t add_accessor(const std::string& bytes, int component_type, const char* type,
                           std::size_t element_count) {
    return add_item("accessors", {{"bufferView", add_view(bytes)},
                                  {"componentType", component_type},
                                  {"type", type},
                                  {"count", element_count}});
  }

  std::size_t add_positions(const std::vector<float>& coordinates) {
    return add_accessor(encode_numbers(coordinates), 5126, "VEC3", coordinates.size() / 3);
  }

  std::size_t add_node(Json node, std::optional<std::size_t> parent_index = std::nullopt) {
    const std::size_t index = add_item("nodes", std::move(node));
    (parent_index ? json["nodes"][*parent_index]["children"] : json["scenes"][0]["nodes"])
        .push_back(index);
    return index;
  }

  void add_texture(Json image) {
    const std::size_t index =
        add_item("textures", {{"source", add_item("images", std::move(image))}});
    json["materials"][0]["pbrMetallicRoughness"]["baseColorTexture"]["index"] = index;
    get_primitive()["material"] = 0;
  }

  Json& get_primitive() { return json["meshes"][0]["primitives"][0]; }

  [[nodiscard]] std::string make_glb() const {
    return encode_glb(json.dump(), std::array{std::string_view(binary)});
  }

  [[nodiscard]] std::string make_gltf(const std::string& buffer_uri) const {
    Json document = json;
    document["buffers"][0]["uri"] = buffer_uri;
    return document.dump(2);
  }

  [[nodiscard]] ImportedLevel import_bytes(std::string bytes) const {
    return import_level({std::move(bytes), [this](const std::string& path) {
                           return files.contains(path) ? std::optional(files.at(path))
                                                       : std::nullopt;
                         }});
  }

  [[nodiscard]] ImportedLevel import_glb() const { return import_bytes(make_glb()); }
  [[nodiscard]] std::vector<Triangle> import_triangles() const {
    return import_glb().geometry.collision_triangles;
  }

  Json json = Json::parse(R"({"asset": {"version": "2.0"}, "scenes": [{"nodes": [0]}],
      "nodes": [{"mesh": 0}], "meshes": [{"primitives": [{"attributes": {"POSITION": 0}}]}]})");
  std::string binary;
  std::map<std::string, std::string> files;
};

}  // namespace nimbara::level
