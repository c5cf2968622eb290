// The naming conventions of collision meshes. docs/guides/levels.md describes them.
#pragma once

#include <cstdint>
#include <span>

#include "level/scene.h"

namespace nimbara::level {

enum class MeshRole : std::uint8_t { visual_and_collision, visual_only, collision_only };

// Returns the role of the mesh of each of `nodes`, which list_scene_nodes(document) has returned.
// `binary_parts` are the document's one buffer, as for encode_glb.
[[nodiscard]] std::vector<MeshRole> assign_mesh_roles(
    const JsonElement& document, std::span<const SceneNode> nodes,
    std::span<const std::string_view> binary_parts);

}  // namespace nimbara::level
