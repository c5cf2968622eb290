// The extents of the nodes of a glTF document.
#pragma once

#include <cmath>
#include <glm/vec3.hpp>
#include <span>

#include "level/scene.h"

namespace nimbara::level {

struct NodeBounds {
  glm::dvec3 min{INFINITY};
  glm::dvec3 max{-INFINITY};

  [[nodiscard]] bool is_empty() const { return !(min.x <= max.x); }
};

// Returns a box for each of `nodes`, in its parent's coordinates: around its mesh or, without one,
// around its children. It omits instanced meshes. `binary_parts` are those of encode_glb.
[[nodiscard]] std::vector<NodeBounds> compute_node_bounds(
    const JsonElement& document, std::span<const SceneNode> nodes,
    std::span<const std::string_view> binary_parts);

}  // namespace nimbara::level
