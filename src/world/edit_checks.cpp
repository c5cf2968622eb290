#include "world/edit_checks.h"

#include <fmt/format.h>

namespace nimbara::world {

void check_new_placement(const std::string& key, const World& world,
                         const PlacementDigests& digests) {
  std::vector<std::string> missing_keys;
  for (const auto& [created_key, digest] : digests) {
    if (digest != retired_digest && !world.placements.contains(created_key)) {
      missing_keys.push_back(created_key);
    }
  }
  if (missing_keys.empty()) return;
  throw std::runtime_error(fmt::format(
      R"(placements.{0} is new and placements.{1} is missing, so a rename would create its object )"
      R"(again. For a rename, add former_key = "{1}" to the new placement. Otherwise add )"
      R"(removed_placements = ["{2}"] at the top of world.toml.)",
      key, missing_keys.front(), fmt::join(missing_keys, R"(", ")")));
}

void check_instances(const proto::Content& edited, const proto::Content& current) {
  std::map<std::string, std::uint32_t> ids_by_name;
  std::set<std::uint32_t> ids;
  std::set<std::uint32_t> template_ids;
  for (const proto::Content::Instance& instance : edited.instances()) {
    ids_by_name[instance.name()] = instance.id();
    ids.insert(instance.id());
    if (instance.is_template()) template_ids.insert(instance.id());
  }
  for (const proto::Content::Instance& instance : current.instances()) {
    const auto entry = ids_by_name.find(instance.name());
    const bool has_name = entry != ids_by_name.end();
    if (has_name ? entry->second == instance.id() : ids.contains(instance.id())) {
      if (!instance.is_template() || template_ids.contains(instance.id())) continue;
      throw std::runtime_error(fmt::format(
          "instances.{} lacks is_template, which would strand the offline players and the objects "
          "in its copies. Keep is_template = true.",
          instance.name()));
    }
    throw std::runtime_error(fmt::format(
        "instances.{0} {1}, which would strand the offline players and the objects in it. Keep "
        "[instances.{0}] with id = {2}.",
        instance.name(), has_name ? "has another id" : "is missing", instance.id()));
  }
}

}  // namespace nimbara::world
