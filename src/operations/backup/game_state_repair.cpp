#include "operations/backup/game_state_repair.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "game/transaction/objects.h"
#include "protocol/content.pb.h"

namespace nimbara::backup {
namespace {

// The owner of a rider clears its stale parent.
void vacate_unlinked_seats(proto::ObjectData& vehicle) {
  proto::PublicState state = game::get_public_state(vehicle);
  const auto is_unlinked = [&](std::uint64_t rider) {
    return std::ranges::count(vehicle.links(), rider) == 0 &&
           std::ranges::count(game::get_server_state(vehicle).pending_links(), rider) == 0;
  };
  auto& riders = *state.mutable_riders();
  const auto unlinked_riders = std::ranges::remove_if(riders, is_unlinked);
  if (unlinked_riders.empty()) return;
  riders.erase(unlinked_riders.begin(), unlinked_riders.end());
  vehicle.set_public_state(state.SerializeAsString());
}

// The root would wait for a level that no shard has any more.
void clear_lost_terrain_version(const proto::WorldDefinition& definition, proto::ObjectData& root) {
  proto::ServerState state = game::get_server_state(root);
  if (state.terrain_version() <= definition.version()) return;
  state.clear_terrain_version();
  state.clear_terrain_digest();
  root.set_server_state(state.SerializeAsString());
}

std::set<std::string> read_placement_keys(const proto::WorldDefinition& definition) {
  proto::Content content;
  if (!content.ParseFromString(definition.content())) {
    throw std::runtime_error(
        fmt::format("the content of definition version {} does not parse", definition.version()));
  }
  return {content.placement_keys().begin(), content.placement_keys().end()};
}

// Shard 0 may have lost the import of an object that had left it.
void restore_rows(RepairedCut& cut) {
  proto::ShardState& directory = cut.states.front();
  RowTable rows;
  for (const std::string& page : directory.row_pages()) rows.get_pages().append_page(page);
  std::size_t restored_count = 0;
  for (const proto::ShardState& state : cut.states) {
    for (const proto::Object& object : state.objects()) {
      const proto::ServerState server_state = game::get_server_state(object.data());
      if (server_state.row_keys().empty() ||
          rows.find_entry(server_state.row_keys(0)).value_or(RowTable::Entry{}).is_created)
        continue;
      ++restored_count;
      std::uint32_t counter = get_object_counter(ObjectId{object.id()});
      for (const std::string& row_key : server_state.row_keys())
        rows.put_entry(row_key, {.counter = std::exchange(counter, 0), .is_created = true});
    }
  }
  if (restored_count == 0) return;
  rows.get_pages().compress_pages();
  directory.clear_row_pages();
  rows.get_pages().visit_pages(
      [&](const MapPage& page) { directory.add_row_pages(page.encode_page()); });
  cut.losses.push_back(fmt::format(
      "imported rows whose objects have left shard 0 count as created again (count: {}); repeat "
      "the import for the others",
      restored_count));
}

}  // namespace

void repair_game_state(const proto::WorldDefinition& surviving_definition, RepairedCut& cut) {
  for (proto::ShardState& state : cut.states) {
    for (proto::Object& object : *state.mutable_objects()) {
      vacate_unlinked_seats(*object.mutable_data());
      clear_lost_terrain_version(cut.states.front().definition(), *object.mutable_data());
    }
  }
  if (!cut.gaps.empty()) restore_rows(cut);
  // No object names its placement, so removing these keys could create one twice.
  const std::set<std::string> surviving_keys = read_placement_keys(surviving_definition);
  for (const std::string& key : read_placement_keys(cut.states.front().definition())) {
    if (surviving_keys.contains(key)) continue;
    cut.losses.push_back(fmt::format(
        "placements.{} is lost unless its object had left shard 0; only a new key creates it again",
        key));
  }
}

}  // namespace nimbara::backup
