#include "level/scene.h"

#include "level/limits.h"

namespace nimbara::level {

JsonElement get_default_scene(const JsonElement& document) {
  return document.get_item("scenes", document.get_integer("scene", 0));
}

std::vector<SceneNode> list_scene_nodes(const JsonElement& document) {
  const std::size_t node_count = document.count_items("nodes");
  check_limit("the node count", node_count, max_node_count);
  std::vector<SceneNode> nodes;
  std::vector<std::size_t> depths(node_count);  // 0: not visited.
  const auto append_nodes = [&](const JsonElement& owner, std::string_view key,
                                std::optional<std::size_t> parent_index) {
    for (std::size_t item_index = 0; item_index < owner.count_items(key); ++item_index) {
      const std::size_t node_index = owner.get_item(key, item_index).get_index(node_count);
      JsonElement node = document.get_item("nodes", node_index);
      if (depths[node_index] != 0) node.throw_error("the node has two parents or is in a cycle");
      depths[node_index] = parent_index ? depths[nodes[*parent_index].node_index] + 1 : 1;
      check_limit("the node depth", depths[node_index], max_node_depth);
      nodes.push_back({std::move(node), node_index, parent_index});
    }
  };
  append_nodes(get_default_scene(document), "nodes", std::nullopt);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    append_nodes(document.get_item("nodes", nodes[index].node_index), "children", index);
  }
  return nodes;
}

}  // namespace nimbara::level
