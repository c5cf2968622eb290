#include "world/change_planner.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/limits.h"
#include "game/objects.h"
#include "protocol/conversions.h"
#include "script/validation.h"
#include "world/edit_checks.h"
#include "world/type_history.h"

namespace nimbara::world {
namespace {

// A change stops taking placements at this size, which bounds the pause of the log.
constexpr std::size_t new_object_byte_budget = 512U << 10U;
constexpr std::size_t max_change_byte_count = max_session_record_byte_count - 1'024;

proto::Content parse_content(const proto::WorldDefinition& definition) {
  proto::Content content;
  if (!content.ParseFromString(definition.content())) {
    throw std::runtime_error("the content of the running world's definition does not parse");
  }
  return content;
}

// Release 0.2.0 saved no migration_versions, so the saved scripts supply them. If those no longer
// load, each recent version may have had a migration.
void derive_migration_versions(proto::Content& content) {
  constexpr std::uint32_t max_assumed_version_count = 100;
  const auto lacks_list = [](const proto::TypeDefinition& type) {
    return type.migration_versions().empty();
  };
  const auto is_migrated = [](const proto::TypeDefinition& type) { return type.version() > 1; };
  if (!std::ranges::all_of(content.types(), lacks_list) ||
      std::ranges::none_of(content.types(), is_migrated) ||
      script::validate_scripts(content).empty()) {
    return;
  }
  for (proto::TypeDefinition& type : *content.mutable_types()) {
    if (!is_migrated(type)) continue;
    type.clear_migration_versions();
    for (auto count = std::min(type.version() - 1, max_assumed_version_count); count > 0; --count) {
      type.add_migration_versions(type.version() - count + 1);
    }
  }
}

PlacementDigests read_digests(proto::Content content) {
  content.mutable_placement_digests()->Resize(content.placement_keys_size(), 0);
  PlacementDigests digests;
  for (int index = 0; index < content.placement_keys_size(); ++index) {
    digests[content.placement_keys(index)] = content.placement_digests(index);
  }
  return digests;
}

// A renamed placement takes over the digest of its former key, and so counts as created.
void retire_keys(const World& world, PlacementDigests& digests) {
  for (const auto& [key, placement] : world.placements) {
    const auto former = digests.find(placement.former_key);
    if (former != digests.end()) digests.emplace(key, former->second);
  }
  for (const std::string& key : world.retired_placement_keys) {
    if (digests.contains(key)) digests[key] = retired_digest;
  }
}

void add_objects(const Placement& placement, proto::ChangeDefinition& change) {
  const std::uint64_t id_offset = change.new_objects_size();
  for (const proto::Object& source : placement.objects) {
    proto::Object& object = *change.add_new_objects() = source;
    object.set_id(source.id() + id_offset);
    if (source.holder() != 0) object.set_holder(source.holder() + id_offset);
  }
}

bool has_unique_key(const Placement& placement) {
  return std::ranges::any_of(placement.objects, [](const proto::Object& object) {
    return !object.data().unique_key().empty();
  });
}

// New placements are created in this order, so that on_create finds as many of them as possible.
enum class PlacementRank : std::uint8_t {
  keyed,
  near_keyed_handler,
  without_handler,
  with_handler
};

std::vector<std::pair<PlacementRank, const std::string*>> rank_new_placements(
    const World& world, const PlacementDigests& digests) {
  const auto has_handler = [&](const Placement& placement) {
    return !world.initialized_types.empty() &&
           world.initialized_types.contains(
               game::get_public_state(placement.objects.front().data()).type_name());
  };
  const auto get_placement_cell = [](const Placement& placement) {
    return get_cell(from_proto(placement.objects.front().pose()), fine_cell_shift);
  };
  std::vector<std::pair<PlacementRank, const std::string*>> ranks;
  std::vector<const std::pair<const std::string, Placement>*> unkeyed_entries;
  std::set<Cell> searched_cells;  // The largest radius of find_nearby is one cell.
  for (const auto& entry : world.placements) {
    const auto& [key, placement] = entry;
    if (digests.contains(key)) continue;
    if (!has_unique_key(placement)) {
      unkeyed_entries.push_back(&entry);
      continue;
    }
    ranks.emplace_back(PlacementRank::keyed, &key);
    if (!placement.objects.front().has_pose() || !has_handler(placement)) continue;
    const Cell cell = get_placement_cell(placement);
    for (const int x : {cell.x - 1, cell.x, cell.x + 1}) {
      for (const int y : {cell.y - 1, cell.y, cell.y + 1})
        searched_cells.insert({cell.instance, x, y});
    }
  }
  for (const auto* entry : unkeyed_entries) {
    PlacementRank rank =
        has_handler(entry->second) ? PlacementRank::with_handler : PlacementRank::without_handler;
    if (rank == PlacementRank::without_handler &&
        searched_cells.contains(get_placement_cell(entry->second)))
      rank = PlacementRank::near_keyed_handler;
    ranks.emplace_back(rank, &entry->first);
  }
  std::ranges::stable_sort(ranks, {}, [](const auto& entry) { return entry.first; });
  return ranks;
}

// Returns the keys of the new placements of each change.
std::vector<std::vector<std::string>> divide_placements(const World& world,
                                                        const PlacementDigests& digests,
                                                        bool joins_unique_keys) {
  std::vector<std::vector<std::string>> batches(1);
  std::size_t byte_count = 0;
  for (const auto& [rank, key] : rank_new_placements(world, digests)) {
    if (byte_count >= new_object_byte_budget &&
        !(rank == PlacementRank::keyed && joins_unique_keys)) {
      batches.emplace_back();
      byte_count = 0;
    }
    byte_count += get_byte_count(world.placements.at(*key));
    batches.back().push_back(*key);
  }
  std::ranges::sort(batches.front());
  return batches;
}

// Earlier scripts then don't run the object's on_create.
void require_definition_version(proto::ObjectData& data, std::uint64_t version) {
  if (version == 0) return;
  proto::ServerState state = game::get_server_state(data);
  state.mutable_script()->set_definition_version(version);
  data.set_server_state(state.SerializeAsString());
}

// A node gets the new objects before it has loaded their scripts. They await no later change,
// because actions can write to them at once. New characters wait only for the last edit of
// new_character.
void require_edited_scripts(const proto::WorldDefinition& current,
                            proto::ChangeDefinition& change) {
  for (proto::Object& object : *change.mutable_new_objects()) {
    if (object.holder() == 0 && !game::get_public_state(object.data()).type_name().empty())
      require_definition_version(*object.mutable_data(), current.version() + 1);
  }
  proto::ObjectData& character = *change.mutable_definition()->mutable_new_character();
  require_definition_version(
      character, game::get_server_state(current.new_character()).script().definition_version());
  if (character.SerializeAsString() != current.new_character().SerializeAsString())
    require_definition_version(character, current.version() + 1);
}

std::optional<PlannedChange> make_change(const World& world, const proto::WorldDefinition& current,
                                         std::span<const proto::WorldDefinition> other_definitions,
                                         bool joins_unique_keys) {
  proto::Content current_content = parse_content(current);
  derive_migration_versions(current_content);
  for (const auto& other : other_definitions) merge_type_history(other, current_content);
  check_instances(world.content, current_content);
  PlannedChange plan;
  // The keys of removed placements stay, so that restoring one to the files creates nothing.
  PlacementDigests digests = read_digests(current_content);
  retire_keys(world, digests);
  for (const auto& [key, placement] : world.placements) {
    const auto created = digests.find(key);
    if (created == digests.end()) continue;
    if (created->second != placement.digest) plan.edited_keys.push_back(key);
    created->second = placement.digest;
  }
  const bool is_continuation = current_content.final_version() > current.version();
  const auto batches = divide_placements(world, digests, joins_unique_keys && !is_continuation);
  plan.created_keys = batches.front();
  for (const std::string& key : plan.created_keys) {
    add_objects(world.placements.at(key), plan.change);
    digests[key] = world.placements.at(key).digest;
  }
  plan.has_remaining_placements = batches.size() > 1;
  if (!plan.created_keys.empty()) check_new_placement(plan.created_keys.front(), world, digests);
  proto::Content content = world.content;
  if (plan.has_remaining_placements) content.set_final_version(current.version() + batches.size());
  for (const auto& [key, digest] : digests) {
    content.add_placement_keys(key);
    content.add_placement_digests(digest);
  }
  proto::WorldDefinition& definition = *plan.change.mutable_definition() = world.definition;
  inherit_type_history(current_content, content, plan.change);
  if (!content.scripts().empty()) require_edited_scripts(current, plan.change);
  definition.set_content(content.SerializeAsString());
  definition.set_shard(current.shard());
  *definition.mutable_districts() = current.districts();
  definition.set_version(current.version());
  if (!plan.has_remaining_placements &&
      definition.SerializeAsString() == current.SerializeAsString())
    return std::nullopt;
  definition.set_version(current.version() + 1);
  return plan;
}

}  // namespace

// If the first change can have every unique key, a taken key refuses the whole edit.
std::optional<PlannedChange> plan_change(
    const World& world, const proto::WorldDefinition& current,
    std::span<const proto::WorldDefinition> other_definitions) {
  for (const bool joins_unique_keys : {true, false}) {
    auto plan = make_change(world, current, other_definitions, joins_unique_keys);
    if (!plan || plan->change.ByteSizeLong() <= max_change_byte_count) return plan;
  }
  throw std::runtime_error(
      fmt::format("the definition and one batch of new placements, with their fields' defaults, "
                  "exceed {} bytes",
                  max_change_byte_count));
}

}  // namespace nimbara::world
