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

std::set<std::string> read_placement_keys(const proto::WorldDefinition& definition) {
  proto::Content content;
  if (!content.ParseFromString(definition.content())) {
    throw std::runtime_error(
        fmt::format("the content of definition version {} does not parse", definition.version()));
  }
  return {content.placement_keys().begin(), content.placement_keys().end()};
}

}  // namespace

void repair_game_state(const proto::WorldDefinition& surviving_definition, RepairedCut& cut) {
  for (proto::ShardState& state : cut.states) {
    for (proto::Object& object : *state.mutable_objects())
      vacate_unlinked_seats(*object.mutable_data());
  }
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
