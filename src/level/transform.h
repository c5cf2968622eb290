// The transforms of glTF nodes and of their instances.
#pragma once

#include <glm/mat4x4.hpp>

#include "level/accessor.h"

namespace nimbara::level {

// Returns the transform from the coordinates of `node` to its parent's.
[[nodiscard]] glm::dmat4 read_node_transform(const JsonElement& node);

// Returns the transform from each instance of the mesh of `node` to the node's coordinates: one
// identity, unless the node has EXT_mesh_gpu_instancing.
[[nodiscard]] std::vector<glm::dmat4> read_instance_transforms(const JsonElement& node,
                                                               const AccessorTable& accessors);

}  // namespace nimbara::level
