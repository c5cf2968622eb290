#include "level/collision_names.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <glm/common.hpp>
#include <glm/geometric.hpp>
#include <map>
#include <set>

#include "level/extensions.h"
#include "level/limits.h"
#include "level/node_bounds.h"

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
  // The names that the replaced visual node may have before its copy number, in order of
  // preference.
  std::vector<std::string> target_stems;
  std::string copy_number;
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
    return NameMarker{MeshRole::collision_only, {target, remove_number(target, '_')}, copy_number};
  }
  const std::size_t offset = stem.find_last_of("-_");
  if (offset == std::string::npos) return std::nullopt;
  for (const auto& [suffix, role] : role_suffixes) {
    if (std::string_view(stem).substr(offset + 1) != suffix) continue;
    return NameMarker{role, {stem.substr(0, offset)}, copy_number};
  }
  return std::nullopt;
}

std::optional<NameMarker> find_marker(const JsonElement& document, const JsonElement& node) {
  if (auto marker = parse_marker(get_lowercase_name(node))) return marker;
  const std::optional<JsonElement> mesh = node.find_member("mesh");
  return mesh ? parse_marker(get_lowercase_name(document.get_item("meshes", *mesh))) : std::nullopt;
}

// With GPU instancing, Blender moves the repeated mesh of a group's children to the group.
bool is_group(const JsonElement& node) {
  return !node.find_member("mesh") || node.find_extension(instancing_extension);
}

// A parent index and a lowercase name. Each instance of an engine's prefab repeats the names.
using ScopedName = std::pair<std::optional<std::size_t>, std::string>;

ScopedName get_scoped_name(const SceneNode& node) {
  return {node.parent_index, get_lowercase_name(node.definition)};
}

// Finds the parent or sibling that a collision mesh replaces. Blender numbers the copies of each
// name separately, so the position decides between namesakes, and the number only if that fails.
class TargetFinder {
 public:
  TargetFinder(const JsonElement& document, std::span<const SceneNode> nodes,
               std::span<const std::string_view> binary_parts)
      : document_(document), nodes_(nodes), binary_parts_(binary_parts) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const ScopedName name = get_scoped_name(nodes[index]);
      if (name.second.empty()) continue;
      names_.insert(name);
      copies_[{name.first, remove_number(name.second, '.')}].indexes.push_back(index);
    }
  }

  std::optional<ScopedName> find_target(std::size_t index, const NameMarker& marker) {
    const std::optional<std::size_t> parent_index = nodes_[index].parent_index;
    ScopedName parent = parent_index ? get_scoped_name(nodes_[*parent_index]) : ScopedName{};
    for (const std::string& stem : marker.target_stems) {
      // A name such as "House.001-colonly" selects one copy. Its own copies select by position.
      const bool has_number = remove_number(stem, '.') != stem;
      if (has_number && !marker.copy_number.empty()) {
        const std::string base = remove_number(stem, '.');
        if (parent_index && remove_number(parent.second, '.') == base &&
            !is_group(nodes_[*parent_index].definition))
          return parent;
        if (const auto copies = copies_.find({parent_index, base}); copies != copies_.end()) {
          if (const auto copy = find_enclosing_copy(index, copies->second, {}))
            return get_scoped_name(nodes_[*copy]);
        }
      }
      const bool names_parent =
          !stem.empty() && (has_number ? parent.second : remove_number(parent.second, '.')) == stem;
      if (names_parent && !is_group(nodes_[*parent_index].definition)) return parent;
      ScopedName name{parent_index, stem};
      if (has_number && names_.contains(name)) return name;
      if (auto sibling = find_sibling(index, stem, stem + marker.copy_number)) return sibling;
      if (names_parent && !copies_.contains(name)) return parent;
    }
    return std::nullopt;
  }

 private:
  // The siblings whose names differ only in the copy number.
  struct Copies {
    std::vector<std::size_t> indexes;  // Ascending by min.x, once max_width is set.
    std::optional<double> max_width;
  };

  std::optional<ScopedName> find_sibling(std::size_t index, const std::string& stem,
                                         const std::string& numbered_name) {
    const auto entry = copies_.find({nodes_[index].parent_index, stem});
    if (entry == copies_.end()) return std::nullopt;
    ScopedName namesake{nodes_[index].parent_index, numbered_name};
    const bool has_namesake = names_.contains(namesake);
    if (has_namesake && entry->second.indexes.size() == 1) return namesake;
    if (const auto copy = find_enclosing_copy(index, entry->second, namesake))
      return get_scoped_name(nodes_[*copy]);
    return has_namesake ? std::optional(std::move(namesake)) : std::nullopt;
  }

  // Returns the copy whose box has the center of node `index`.
  std::optional<std::size_t> find_enclosing_copy(std::size_t index, Copies& copies,
                                                 const ScopedName& preferred_name) {
    if (bounds_.empty()) bounds_ = compute_node_bounds(document_, nodes_, binary_parts_);
    if (bounds_[index].is_empty()) return std::nullopt;
    const auto get_min_x = [&](std::size_t copy) { return bounds_[copy].min.x; };
    if (!copies.max_width) {
      std::ranges::stable_sort(copies.indexes, {}, get_min_x);
      copies.max_width = 0;
      for (const std::size_t copy : copies.indexes)
        copies.max_width = std::max(*copies.max_width, bounds_[copy].max.x - get_min_x(copy));
    }
    const auto get_center = [&](std::size_t node) {
      return (bounds_[node].min + bounds_[node].max) / 2.0;
    };
    const glm::dvec3 center = get_center(index);
    // A flat mesh has a box without volume.
    const glm::dvec3 size = bounds_[index].max - bounds_[index].min;
    const double margin = std::min({size.x, size.y, size.z}) / 2;
    std::optional<std::pair<double, std::size_t>> nearest_copy;
    for (auto copy = std::ranges::lower_bound(copies.indexes, center.x - *copies.max_width - margin,
                                              {}, get_min_x);
         copy != copies.indexes.end() && get_min_x(*copy) <= center.x + margin; ++copy) {
      const NodeBounds& box = bounds_[*copy];
      const double gap = glm::distance(glm::min(glm::max(center, box.min), box.max), center);
      if (gap > margin) continue;
      if (gap == 0 && get_scoped_name(nodes_[*copy]) == preferred_name) return *copy;
      const std::pair candidate{glm::distance(get_center(*copy), center), *copy};
      if (!nearest_copy || candidate < *nearest_copy) nearest_copy = candidate;
    }
    return nearest_copy ? std::optional(nearest_copy->second) : std::nullopt;
  }

  const JsonElement& document_;
  std::span<const SceneNode> nodes_;
  std::span<const std::string_view> binary_parts_;
  std::set<ScopedName> names_;
  std::map<ScopedName, Copies> copies_;  // By the name without its number.
  std::vector<NodeBounds> bounds_;       // Empty until a choice needs them.
};

}  // namespace

std::vector<MeshRole> assign_mesh_roles(const JsonElement& document,
                                        std::span<const SceneNode> nodes,
                                        std::span<const std::string_view> binary_parts) {
  TargetFinder finder(document, nodes, binary_parts);
  std::vector<std::optional<MeshRole>> marked_roles(nodes.size());
  std::set<ScopedName> replaced_names;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const JsonElement& node = nodes[index].definition;
    const std::optional<NameMarker> marker = find_marker(document, node);
    if (!marker) continue;
    marked_roles[index] = marker->role;
    if (marker->role != MeshRole::collision_only) continue;
    // Godot derives a shape from an empty node; ignoring it would leave a gap in the level.
    if (!node.find_member("mesh") && node.count_items("children") == 0) {
      node.throw_error("a collision node needs a mesh or children");
    }
    if (auto target = finder.find_target(index, *marker)) replaced_names.insert(std::move(*target));
  }
  std::vector<MeshRole> roles(nodes.size());
  // The marker of an instanced mesh is not that of its group.
  std::vector<MeshRole> group_roles(nodes.size(), MeshRole::visual_and_collision);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto& [node, node_index, parent_index] = nodes[index];
    MeshRole role = parent_index ? group_roles[*parent_index] : MeshRole::visual_and_collision;
    if (role == MeshRole::visual_and_collision &&
        replaced_names.contains(get_scoped_name(nodes[index])))
      role = MeshRole::visual_only;
    roles[index] = marked_roles[index].value_or(role);
    if (is_group(node))
      group_roles[index] = parse_marker(get_lowercase_name(node)) ? roles[index] : role;
  }
  return roles;
}

}  // namespace nimbara::level
