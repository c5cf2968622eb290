#include "level/glb_writer.h"

#include <map>
#include <nlohmann/json.hpp>

#include "level/glb_container.h"

namespace nimbara::level {
namespace {

using Json = nlohmann::json;
using GltfPosition = std::array<float, 3>;

constexpr int unsigned_integer_type = 5125;
constexpr int float_type = 5126;

GltfPosition to_gltf_position(Vector3 position) {
  return {static_cast<float>(to_meters(position.x)), static_cast<float>(to_meters(position.z)),
          static_cast<float>(to_meters(-position.y))};
}

class GlbWriter {
 public:
  void add_mesh(const ColoredMesh& mesh) {
    std::map<GltfPosition, std::uint32_t> position_indices;
    std::vector<GltfPosition> positions;
    std::vector<std::uint32_t> indices;
    Bounds bounds;
    for (const Triangle& triangle : mesh.triangles) {
      bounds.include_triangle(triangle);
      for (const Vector3& vertex : triangle) {
        const auto [entry, is_new] =
            position_indices.emplace(to_gltf_position(vertex), positions.size());
        if (is_new) positions.push_back(entry->first);
        indices.push_back(entry->second);
      }
    }
    Json primitive;
    primitive["attributes"]["POSITION"] = add_accessor(
        positions, {{"componentType", float_type},
                    {"type", "VEC3"},
                    {"min", to_gltf_position({bounds.min.x, bounds.max.y, bounds.min.z})},
                    {"max", to_gltf_position({bounds.max.x, bounds.min.y, bounds.max.z})}});
    primitive["indices"] =
        add_accessor(indices, {{"componentType", unsigned_integer_type}, {"type", "SCALAR"}});
    const auto [red, green, blue] = mesh.color;
    primitive["material"] = add_item(
        "materials", {{"pbrMetallicRoughness",
                       {{"baseColorFactor", {red, green, blue, 1}}, {"metallicFactor", 0}}}});
    const std::size_t mesh_index = add_item("meshes", {{"primitives", Json::array({primitive})}});
    const std::size_t node_index = add_item("nodes", {{"name", mesh.name}, {"mesh", mesh_index}});
    document_["scenes"][0]["nodes"].push_back(node_index);
  }

  [[nodiscard]] std::string encode_file() const {
    return encode_glb(document_.dump(), std::array{std::string_view(binary_)});
  }

 private:
  std::size_t add_item(const char* key, Json item) {
    document_[key].push_back(std::move(item));
    return document_[key].size() - 1;
  }

  template <typename Element>
  std::size_t add_accessor(const std::vector<Element>& elements, Json accessor) {
    const std::size_t byte_count = elements.size() * sizeof(Element);
    accessor["count"] = elements.size();
    accessor["bufferView"] = add_item(
        "bufferViews", {{"buffer", 0}, {"byteOffset", binary_.size()}, {"byteLength", byte_count}});
    binary_.append(reinterpret_cast<const char*>(elements.data()), byte_count);
    document_["buffers"][0]["byteLength"] = binary_.size();
    return add_item("accessors", std::move(accessor));
  }

  Json document_ = {{"asset", {{"version", "2.0"}}}};
  std::string binary_;
};

}  // namespace

std::string write_glb(std::span<const ColoredMesh> meshes) {
  GlbWriter writer;
  for (const ColoredMesh& mesh : meshes) writer.add_mesh(mesh);
  return writer.encode_file();
}

}  // namespace nimbara::level
