#include "level/node_bounds.h"

#include <glm/common.hpp>
#include <map>

#include "level/extensions.h"
#include "level/glb_container.h"
#include "level/limits.h"
#include "level/mesh.h"
#include "level/transform.h"

namespace nimbara::level {
namespace {

void include_box(NodeBounds& bounds, const NodeBounds& other) {
  bounds = {glm::min(bounds.min, other.min), glm::max(bounds.max, other.max)};
}

NodeBounds measure_mesh(const Mesh& mesh) {
  NodeBounds bounds;
  mesh.visit_triangles([&](const Mesh::LocalTriangle& triangle) {
    for (const glm::dvec3& vertex : triangle) include_box(bounds, {vertex, vertex});
  });
  return bounds;
}

NodeBounds transform_box(const glm::dmat4& transform, const NodeBounds& box) {
  NodeBounds bounds;
  for (const double x : {box.min.x, box.max.x}) {
    for (const double y : {box.min.y, box.max.y}) {
      for (const double z : {box.min.z, box.max.z}) {
        const glm::dvec3 corner{transform * glm::dvec4{x, y, z, 1}};
        include_box(bounds, {corner, corner});
      }
    }
  }
  const glm::dvec3 size = bounds.max - bounds.min;
  return std::isfinite(size.x + size.y + size.z) ? bounds : NodeBounds{};
}

}  // namespace

std::vector<NodeBounds> compute_node_bounds(const JsonElement& document,
                                            std::span<const SceneNode> nodes,
                                            std::span<const std::string_view> binary_parts) {
  const std::string container = encode_glb("{}", binary_parts);
  const AccessorTable accessors(document, decode_glb(container).binary);
  std::map<std::size_t, NodeBounds> mesh_bounds;
  std::size_t triangle_count = 0;
  const auto get_mesh_bounds = [&](const JsonElement& index) {
    const auto [entry, is_new] = mesh_bounds.try_emplace(index.get_integer());
    if (!is_new) return entry->second;
    const Mesh mesh(document.get_item("meshes", index), accessors,
                    document.count_items("materials"));
    triangle_count += std::min(mesh.get_triangle_count(), SIZE_MAX - triangle_count);
    check_limit("the count of visual and collision triangles", triangle_count,
                2 * max_triangle_count);
    return entry->second = measure_mesh(mesh);
  };
  std::vector<NodeBounds> bounds(nodes.size());
  for (std::size_t index = nodes.size(); index-- > 0;) {
    const auto& [node, node_index, parent_index] = nodes[index];
    const std::optional<JsonElement> mesh = node.find_member("mesh");
    if (mesh && !node.find_extension(instancing_extension)) bounds[index] = get_mesh_bounds(*mesh);
    if (bounds[index].is_empty()) continue;
    bounds[index] = transform_box(read_node_transform(node), bounds[index]);
    if (parent_index) include_box(bounds[*parent_index], bounds[index]);
  }
  return bounds;
}

}  // namespace nimbara::level
