#include "level/collision_names.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <set>

#include "level/limits.h"

namespace nimbara::level {
namespace {

constexpr std::array<std::string_view, 4> collision_prefixes{"ucx_", "ubx_", "ucp_", "usp_"};
constexpr std::array<std::pair<std::string_view, MeshRole>, 7> role_suffixes{{
    {"col", MeshRole::visual_and_collision},
    {"convcol", MeshRole::visual_and_collision},
    {"nocol", MeshRole::visual_only},
    {"colonly", MeshRole::collision_only},
    {"convcolonly", MeshRole::collision_only},
    {"collision", MeshRole::collision_only},
    {"collider", MeshRole::collision_only},
}};

struct NameMarker {
  MeshRole role;
  // The names that the replaced visual node may have, in order of preference.
  std::vector<std::string> target_names;
};

std::string get_lowercase_name(const JsonElement& element) {
  check_limit("a name's byte count", element.get_name().size(), max_name_byte_count);
  return boost::to_lower_copy(std::string(element.get_name()), std::locale::classic());
}

// Returns `name` without a final `separator` and digits.
std::string remove_number(const std::string& name, char separator) {
  const std::size_t offset = name.find_last_not_of("0123456789");
  const bool has_number =
      offset != std::string::npos && offset + 1 < name.size() && name[offset] == separator;
  return has_number ? name.substr(0, offset) : name;
}

std::optional<NameMarker> parse_marker(const std::string& name) {
  const std::string stem = remove_number(name, '.');  // Blender appends ".001" to a copy.
  const std::string copy_number = name.substr(stem.size());
  for (const std::string_view prefix : collision_prefixes) {
    if (!stem.starts_with(prefix)) continue;
    const std::string target = stem.substr(prefix.size());
    return NameMarker{MeshRole::collision_only,
                      {target + copy_number, remove_number(target, '_') + copy_number}};
  }
  const std::size_t offset = stem.find_last_of("-_");
  if (offset == std::string::npos) return std::nullopt;
  for (const auto& [suffix, role] : role_suffixes) {
    if (std::string_view(stem).substr(offset + 1) != suffix) continue;
    return NameMarker{role, {stem.substr(0, offset) + copy_number}};
  }
  return std::nullopt;
}

std::optional<NameMarker> find_marker(const JsonElement& document, const JsonElement& node) {
  if (auto marker = parse_marker(get_lowercase_name(node))) return marker;
  const std::optional<JsonElement> mesh = node.find_member("mesh");
  return mesh ? parse_marker(get_lowercase_name(document.get_item("meshes", *mesh))) : std::nullopt;
}

bool is_group(const JsonElement& node) { return !node.find_member("mesh"); }

// A parent index and a lowercase name. Each instance of an engine's prefab repeats the names.
using ScopedName = std::pair<std::optional<std::size_t>, std::string>;

ScopedName get_scoped_name(const SceneNode& node) {
  return {node.parent_index, get_lowercase_name(node.definition)};
}

// Returns the parent or sibling of `node` that `marker` names.
std::optional<ScopedName> find_target(const SceneNode& node, const NameMarker& marker,
                                      std::span<const SceneNode> nodes,
                                      const std::set<ScopedName>& node_names) {
  for (const std::string& name : marker.target_names) {
    if (node.parent_index) {
      ScopedName parent = get_scoped_name(nodes[*node.parent_index]);
      if (parent.second == name && node_names.contains(parent)) return parent;
    }
    if (ScopedName sibling{node.parent_index, name}; node_names.contains(sibling)) return sibling;
  }
  return std::nullopt;
}

}  // namespace

std::vector<MeshRole> assign_mesh_roles(const JsonElement& document,
                                        std::span<const SceneNode> nodes) {
  std::set<ScopedName> node_names;
  for (const SceneNode& node : nodes) {
    if (!node.definition.get_name().empty()) node_names.insert(get_scoped_name(node));
  }
  std::vector<std::optional<MeshRole>> marked_roles(nodes.size());
  std::set<ScopedName> replaced_names;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const JsonElement& node = nodes[index].definition;
    const std::optional<NameMarker> marker = find_marker(document, node);
    if (!marker) continue;
    marked_roles[index] = marker->role;
    if (marker->role != MeshRole::collision_only) continue;
    // Godot derives a shape from an empty node; ignoring it would leave a gap in the level.
    if (is_group(node) && node.count_items("children") == 0) {
      node.throw_error("a collision node needs a mesh or children");
    }
    if (auto target = find_target(nodes[index], *marker, nodes, node_names)) {
      replaced_names.insert(std::move(*target));
    }
  }
  std::vector<MeshRole> roles(nodes.size(), MeshRole::visual_and_collision);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::optional<std::size_t> parent_index = nodes[index].parent_index;
    if (marked_roles[index]) {
      roles[index] = *marked_roles[index];
    } else if (parent_index && is_group(nodes[*parent_index].definition)) {
      roles[index] = roles[*parent_index];
    }
    const bool is_replaced =
        !marked_roles[index] && replaced_names.contains(get_scoped_name(nodes[index]));
    if (is_replaced && roles[index] == MeshRole::visual_and_collision)
      roles[index] = MeshRole::visual_only;
  }
  return roles;
}

}  // namespace nimbara::level
