#include "level/geometry.h"

#include <algorithm>
#include <glm/matrix.hpp>
#include <nlohmann/json.hpp>

#include "level/extensions.h"
#include "level/glb_container.h"
#include "level/limits.h"
#include "level/mesh.h"
#include "level/scene.h"
#include "level/transform.h"

namespace nimbara::level {
namespace {

struct MeshInstance {
  const JsonElement* node;
  const Mesh* visual_mesh;     // Null: the node is invisible.
  const Mesh* collision_mesh;  // Null: the node is not solid.
  glm::dmat4 transform;
};

// A renderer would draw a deformed mesh elsewhere than its collision triangles.
void check_rigidity(const JsonElement& node, const Mesh& mesh) {
  const bool is_morphed =
      node.find_member("weights") ? has_morph_weights(node) : mesh.has_default_deformation();
  if (!is_morphed && !node.find_member("skin")) return;
  node.throw_error(
      "a mesh with a skin or morph weights cannot be solid; apply the deformation, "
      "or append \"-nocol\" to the name");
}

std::vector<MeshInstance> list_instances(std::span<const SceneNode> nodes,
                                         std::span<const Mesh> meshes,
                                         const AccessorTable& accessors) {
  const auto find_mesh = [&](const std::optional<JsonElement>& owner, std::string_view key) {
    const std::optional<JsonElement> index = owner ? owner->find_member(key) : std::nullopt;
    return index ? &meshes[index->get_index(meshes.size())] : nullptr;
  };
  std::vector<MeshInstance> instances;
  std::vector<glm::dmat4> transforms;
  for (const auto& [node, node_index, parent_index] : nodes) {
    const glm::dmat4 local_transform = read_node_transform(node);
    transforms.push_back(parent_index ? transforms[*parent_index] * local_transform
                                      : local_transform);
    const Mesh* visual_mesh = find_mesh(node, "mesh");
    const Mesh* collision_mesh = find_mesh(node.find_extension(level_extension), "collisionMesh");
    if (visual_mesh == nullptr && collision_mesh == nullptr) continue;
    if (collision_mesh != nullptr) check_rigidity(node, *collision_mesh);
    for (const glm::dmat4& transform : read_instance_transforms(node, accessors)) {
      instances.push_back({&node, visual_mesh, collision_mesh, transforms.back() * transform});
    }
    check_limit("the mesh instance count", instances.size(), max_mesh_instance_count);
  }
  return instances;
}

std::size_t count_triangles(std::span<const MeshInstance> instances,
                            const Mesh* MeshInstance::*mesh, std::string_view quantity_name) {
  std::size_t triangle_count = 0;
  for (const MeshInstance& instance : instances) {
    if (instance.*mesh == nullptr) continue;
    triangle_count += std::min((instance.*mesh)->get_triangle_count(), SIZE_MAX - triangle_count);
  }
  check_limit(quantity_name, triangle_count, max_triangle_count);
  return triangle_count;
}

// glTF has y up and z south. The conversion is a rotation, so it preserves the winding order.
Vector3 convert_vertex(const MeshInstance& instance, const glm::dvec3& vertex) {
  const glm::dvec4 position = instance.transform * glm::dvec4(vertex, 1);
  const auto quantize_coordinate = [&](double meters) {
    if (std::abs(meters) <= max_coordinate_m) return to_quanta(meters);
    instance.node->throw_error(fmt::format("a vertex has the coordinate {}; expected -{} to {} m",
                                           meters, max_coordinate_m, max_coordinate_m));
  };
  return {quantize_coordinate(position.x), quantize_coordinate(-position.z),
          quantize_coordinate(position.y)};
}

bool is_degenerate(const Triangle& triangle) {
  const auto get_edge = [&](const Vector3& end) {
    const Vector3& start = triangle[0];
    return std::array<__int128, 3>{std::int64_t{end.x} - start.x, std::int64_t{end.y} - start.y,
                                   std::int64_t{end.z} - start.z};
  };
  const auto first = get_edge(triangle[1]);
  const auto second = get_edge(triangle[2]);
  return first[0] * second[1] == first[1] * second[0] &&
         first[1] * second[2] == first[2] * second[1] &&
         first[2] * second[0] == first[0] * second[2];
}

void add_triangles(LevelGeometry& geometry, const MeshInstance& instance, const Mesh* mesh) {
  if (mesh == nullptr) return;
  const bool is_mirrored = glm::determinant(glm::dmat3(instance.transform)) < 0;
  mesh->visit_triangles([&](const Mesh::LocalTriangle& vertices) {
    const Triangle triangle{convert_vertex(instance, vertices[0]),
                            convert_vertex(instance, vertices[is_mirrored ? 2 : 1]),
                            convert_vertex(instance, vertices[is_mirrored ? 1 : 2])};
    geometry.bounds.include_triangle(triangle);
    if (mesh == instance.collision_mesh && !is_degenerate(triangle)) {
      geometry.collision_triangles.push_back(triangle);
    }
  });
}

}  // namespace

void Bounds::include_point(Vector3 point) {
  min = {std::min(min.x, point.x), std::min(min.y, point.y), std::min(min.z, point.z)};
  max = {std::max(max.x, point.x), std::max(max.y, point.y), std::max(max.z, point.z)};
}

void Bounds::include_triangle(const Triangle& triangle) {
  for (const Vector3& vertex : triangle) include_point(vertex);
}

bool Bounds::overlaps(const Bounds& other) const {
  return min.x <= other.max.x && min.y <= other.max.y && min.z <= other.max.z &&
         other.min.x <= max.x && other.min.y <= max.y && other.min.z <= max.z;
}

Bounds Bounds::add_margin(std::int32_t margin) const {
  const Vector3 offset{margin, margin, margin};
  return {min - offset, max + offset};
}

void append_box_triangles(const Bounds& box, std::vector<Triangle>& triangles) {
  // Bits 0, 1 and 2 of a corner's index select the maximum of x, y and z.
  constexpr std::array<std::array<unsigned, 4>, 6> faces{
      {{0, 2, 3, 1}, {4, 5, 7, 6}, {0, 1, 5, 4}, {2, 6, 7, 3}, {0, 4, 6, 2}, {1, 3, 7, 5}}};
  const auto get_corner = [&](unsigned index) {
    return Vector3{((index & 1U) != 0 ? box.max : box.min).x,
                   ((index & 2U) != 0 ? box.max : box.min).y,
                   ((index & 4U) != 0 ? box.max : box.min).z};
  };
  for (const auto& [first, second, third, fourth] : faces) {
    triangles.push_back({get_corner(first), get_corner(second), get_corner(third)});
    triangles.push_back({get_corner(first), get_corner(third), get_corner(fourth)});
  }
}

LevelGeometry derive_geometry(std::string_view packed_bytes) {
  const GlbContents contents = decode_glb(packed_bytes);
  const nlohmann::json json = parse_json(contents.json);
  const JsonElement document(json);
  check_compatibility(document);
  if (!document.find_extension(level_extension)) {
    document.throw_error(fmt::format("not a packed level: {} is missing", level_extension));
  }
  const AccessorTable accessors(document, contents.binary);
  std::vector<Mesh> meshes;
  meshes.reserve(document.count_items("meshes"));
  for (std::size_t index = 0; index < document.count_items("meshes"); ++index) {
    meshes.emplace_back(document.get_item("meshes", index), accessors,
                        document.count_items("materials"));
  }
  const std::vector<SceneNode> nodes = list_scene_nodes(document);
  const std::vector<MeshInstance> instances = list_instances(nodes, meshes, accessors);

  LevelGeometry geometry;
  geometry.visual_triangle_count =
      count_triangles(instances, &MeshInstance::visual_mesh, "the visual triangle count");
  const std::size_t collision_triangle_count =
      count_triangles(instances, &MeshInstance::collision_mesh, "the collision triangle count");
  if (geometry.visual_triangle_count + collision_triangle_count == 0) {
    document.throw_error("the scene has no triangles; points and lines do not count");
  }
  geometry.collision_triangles.reserve(collision_triangle_count);
  for (const MeshInstance& instance : instances) {
    add_triangles(geometry, instance, instance.collision_mesh);
    if (instance.visual_mesh != instance.collision_mesh) {
      add_triangles(geometry, instance, instance.visual_mesh);
    }
  }
  return geometry;
}

}  // namespace nimbara::level
