// The node hierarchy of a glTF document.
#pragma once

#include "level/json_element.h"

namespace nimbara::level {

struct SceneNode {
  JsonElement definition;
  std::size_t node_index = 0;               // In the document's "nodes".
  std::optional<std::size_t> parent_index;  // In the result of list_scene_nodes.
};

// Returns the scene that "scene" selects, or else the first one.
[[nodiscard]] JsonElement get_default_scene(const JsonElement& document);

// Returns the nodes of the default scene, each after its parent. Throws std::runtime_error if they
// do not form trees, or exceed a limit.
[[nodiscard]] std::vector<SceneNode> list_scene_nodes(const JsonElement& document);

}  // namespace nimbara::level
