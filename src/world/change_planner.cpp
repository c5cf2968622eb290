// Shard 0 saves the definition, the new objects and their keys in one record, which is accepted
// only on top of the version that it was computed from. The objects then move to their districts,
// and the other shards get the definition from shard 0's leader. If a shard has another definition
// under the same or a higher version, `apply` raises the version and replaces it, but keeps the
// type versions and former defaults that only such a shard has.
//
// Beyond 512 KiB of new objects, the placements without any `unique_key` follow in further records,
// so a taken key refuses the whole edit. If the placements with a key exceed 16 MiB, they are
// divided too. The log stores the further records as chunks first, so that it can complete the
// edit.
#include "world/change_planner.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/limits.h"
#include "game/space/terrain_version.h"
#include "game/transaction/content.h"
#include "game/transaction/objects.h"
#include "script/bindings/validation.h"
#include "world/edit_checks.h"
#include "world/type_history.h"

namespace nimbara::world {
namespace {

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

bool has_weapon(const std::pair<const std::string, Placement>& placement) {
  return std::ranges::any_of(placement.second.objects, [](const proto::Object& object) {
    return game::get_public_state(object.data()).weapon_damage() > 0;
  });
}

// Returns the keys of the new placements of each change. Those with a unique key come first.
std::vector<std::vector<std::string>> divide_placements(const World& world,
                                                        const PlacementDigests& digests,
                                                        std::size_t byte_budget,
                                                        bool joins_unique_keys) {
  std::vector<std::vector<std::string>> batches(1);
  std::size_t byte_count = 0;
  for (const bool is_keyed : {true, false}) {
    for (const auto& [key, placement] : world.placements) {
      if (digests.contains(key) || has_unique_key(placement) != is_keyed) continue;
      if (byte_count >= byte_budget && !(is_keyed && joins_unique_keys)) {
        batches.emplace_back();
        byte_count = 0;
      }
      byte_count += get_byte_count(placement);
      batches.back().push_back(key);
    }
  }
  std::ranges::sort(batches.front());
  return batches;
}

std::vector<std::string> list_types_with_added_on_create(const World& world,
                                                         proto::Content current) {
  const auto has_several = [](const auto& entry) { return entry.second > 1; };
  const auto get_source = [](const proto::Script& script) -> const std::string& {
    return script.source();
  };
  script::HandlerCounts current_counts;
  if (std::ranges::none_of(world.create_handler_counts, has_several) ||
      std::ranges::equal(world.content.scripts(), current.scripts(), {}, get_source, get_source) ||
      !script::validate_scripts(current, &current_counts).empty())
    return {};
  std::vector<std::string> names;
  for (const auto& [name, count] : world.create_handler_counts) {
    if (current_counts[name] > 0 && count > current_counts[name]) names.push_back(name);
  }
  return names;
}

// Earlier scripts then don't run the object's on_create.
void require_definition_version(proto::ObjectData& data, std::uint64_t version) {
  if (version == 0) return;
  proto::ServerState state = game::get_server_state(data);
  state.mutable_script()->set_definition_version(version);
  data.set_server_state(state.SerializeAsString());
}

// A node gets the new objects before it has loaded their scripts and their level. New characters
// wait only for the last edit of new_character.
void require_edited_scripts(const proto::WorldDefinition& current,
                            proto::ChangeDefinition& change) {
  for (proto::Object& object : *change.mutable_new_objects()) {
    const proto::PublicState state = game::get_public_state(object.data());
    const proto::Kind kind = game::to_kind(object.data().kind());
    const bool can_move = kind == proto::KIND_PLAYER_VEHICLE || game::is_npc(kind);
    if (object.holder() == 0 && (can_move || !state.type_name().empty()))
      require_definition_version(*object.mutable_data(), current.version() + 1);
  }
  proto::ObjectData& character = *change.mutable_definition()->mutable_new_character();
  require_definition_version(
      character, game::get_server_state(current.new_character()).script().definition_version());
  if (character.SerializeAsString() != current.new_character().SerializeAsString())
    require_definition_version(character, current.version() + 1);
}

void keep_terrain_version(const proto::ObjectData& current, proto::WorldDefinition& definition) {
  const proto::ServerState current_state = game::get_server_state(current);
  if (current_state.terrain_version() == 0) return;
  proto::ServerState state = game::get_server_state(definition.new_character());
  state.set_terrain_version(current_state.terrain_version());
  state.set_terrain_digest(current_state.terrain_digest());
  definition.mutable_new_character()->set_server_state(state.SerializeAsString());
}

// A new character may spawn in a district that still copies the edited levels.
void require_edited_levels(const proto::WorldDefinition& current,
                           proto::WorldDefinition& definition) {
  const auto get_collision = [](const proto::Level& level) {
    return std::pair{level.instance(), level.collision().hash()};
  };
  if (current.districts().empty() || definition.spawn_points().empty() ||
      std::ranges::equal(current.levels(), definition.levels(), {}, get_collision, get_collision))
    return;
  proto::ServerState state = game::get_server_state(definition.new_character());
  game::set_terrain_version(definition, InstanceId{definition.spawn_points(0).instance()}, state);
  definition.mutable_new_character()->set_server_state(state.SerializeAsString());
}

std::optional<PlannedChange> make_change(const World& world, const proto::WorldDefinition& current,
                                         std::span<const proto::WorldDefinition> other_definitions,
                                         std::size_t placement_byte_budget,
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
  const auto batches = divide_placements(world, digests, placement_byte_budget,
                                         joins_unique_keys && !is_continuation);
  plan.created_keys = batches.front();
  for (const std::string& key : plan.created_keys) {
    add_objects(world.placements.at(key), plan.change);
    digests[key] = world.placements.at(key).digest;
  }
  plan.has_remaining_placements = batches.size() > 1;
  if (!plan.created_keys.empty()) check_new_placement(plan.created_keys.front(), world, digests);
  proto::Content content = world.content;
  content.set_max_door_width_mm(
      std::max(content.max_door_width_mm(), current_content.max_door_width_mm()));
  // The items that earlier definitions have made keep their damage.
  if (!game::Content(content).has_weapons()) {
    content.set_has_weapons(game::Content(current_content).has_weapons() ||
                            std::ranges::any_of(world.placements, has_weapon));
  }
  if (plan.has_remaining_placements) content.set_final_version(current.version() + batches.size());
  for (const auto& [key, digest] : digests) {
    content.add_placement_keys(key);
    content.add_placement_digests(digest);
  }
  proto::WorldDefinition& definition = *plan.change.mutable_definition() = world.definition;
  inherit_type_history(current_content, content, plan.change);
  keep_terrain_version(current.new_character(), definition);
  if (!content.scripts().empty() || !definition.levels().empty())
    require_edited_scripts(current, plan.change);
  definition.set_content(content.SerializeAsString());
  definition.set_shard(current.shard());
  *definition.mutable_districts() = current.districts();
  *definition.mutable_retired_shards() = current.retired_shards();
  definition.set_version(current.version());
  if (!plan.has_remaining_placements &&
      definition.SerializeAsString() == current.SerializeAsString())
    return std::nullopt;
  definition.set_version(current.version() + 1);
  require_edited_levels(current, definition);
  plan.types_with_added_on_create =
      list_types_with_added_on_create(world, std::move(current_content));
  return plan;
}

}  // namespace

// If the first change can have every unique key, a taken key refuses the whole edit.
std::optional<PlannedChange> plan_change(const World& world, const proto::WorldDefinition& current,
                                         std::span<const proto::WorldDefinition> other_definitions,
                                         std::size_t placement_byte_budget) {
  for (const bool joins_unique_keys : {true, false}) {
    auto plan =
        make_change(world, current, other_definitions, placement_byte_budget, joins_unique_keys);
    if (!plan || plan->change.ByteSizeLong() <= max_change_byte_count) return plan;
  }
  throw std::runtime_error(
      fmt::format("the definition and one batch of new placements, with their fields' defaults, "
                  "exceed {} bytes",
                  max_change_byte_count));
}

std::vector<PlannedChange> plan_further_changes(const World& world, PlannedChange first,
                                                assets::ChunkMap& chunks) {
  std::vector<PlannedChange> plans;
  plans.push_back(std::move(first));
  std::vector<proto::Asset> pending_changes;
  std::size_t chunk_count = assets::list_chunks(plans.front().change.definition()).size();
  while (plans.back().has_remaining_placements) {
    // Each change repeats the content, whose copies would otherwise outgrow the placements.
    const std::size_t content_byte_count = plans.back().change.definition().content().size();
    const std::size_t placement_byte_budget =
        std::max(default_placement_byte_budget,
                 std::min(content_byte_count, (max_change_byte_count - content_byte_count) / 4));
    plans.push_back(
        plan_change(world, plans.back().change.definition(), {}, placement_byte_budget).value());
    proto::ChangeDefinition stored;
    stored.mutable_definition()->set_content(plans.back().change.definition().content());
    *stored.mutable_new_objects() = plans.back().change.new_objects();
    pending_changes.push_back(assets::split_asset(stored.SerializeAsString(), chunks));
    chunk_count += pending_changes.back().chunk_hashes_size();
    if (chunk_count > assets::max_definition_chunk_count) return plans;
  }
  for (auto later = pending_changes.begin(); later != pending_changes.end(); ++later) {
    plans[later - pending_changes.begin()]
        .change.mutable_definition()
        ->mutable_pending_changes()
        ->Add(later, pending_changes.end());
  }
  return plans;
}

}  // namespace nimbara::world
