#include "operations/backup/game_state_repair.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "game/transaction/objects.h"
#include "protocol/codec/observations.h"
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

// Only one of two roots may have kept its half of a link. It would stay locked for good if the
// other one is lost, hidden or distant.
void cancel_one_sided_links(RepairedCut& cut) {
  std::vector<proto::Object*> copies;  // The copy in a loan follows the one that it will replace.
  for (proto::ShardState& state : cut.states) {
    for (proto::Object& object : *state.mutable_objects()) copies.push_back(&object);
  }
  for (proto::ShardState& state : cut.states) {
    for (proto::Message& message : *state.mutable_messages()) {
      if (!message.has_loan()) continue;
      for (proto::Object& root : *message.mutable_loan()->mutable_roots()) copies.push_back(&root);
    }
  }
  std::map<std::uint64_t, std::set<std::uint64_t>> pending_links;  // By root.
  for (const proto::Object* copy : copies) {
    const proto::ServerState state = game::get_server_state(copy->data());
    pending_links.erase(copy->id());
    for (const std::uint64_t link : state.pending_links()) pending_links[copy->id()].insert(link);
  }
  for (proto::Object* copy : copies) {
    proto::ServerState state = game::get_server_state(copy->data());
    auto& links = *state.mutable_pending_links();
    const auto one_sided_links = std::ranges::remove_if(
        links, [&](std::uint64_t link) { return !pending_links[link].contains(copy->id()); });
    if (one_sided_links.empty()) continue;
    links.erase(one_sided_links.begin(), one_sided_links.end());
    copy->mutable_data()->set_server_state(state.SerializeAsString());
    vacate_unlinked_seats(*copy->mutable_data());
  }
}

// The new logs start their terms again, so no node could tell that a return's transfer is lost.
void mark_lost_transfer(const RepairedCut& cut, proto::Message& message) {
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message.payload()) ||
      !payload.staff().command().restore().has_transfer_position())
    return;
  auto& position =
      *payload.mutable_staff()->mutable_command()->mutable_restore()->mutable_transfer_position();
  if (position.shard() >= cut.states.size()) return;
  const proto::ShardState& state = cut.states[position.shard()];
  const auto& recoveries = state.lineage().recoveries();
  position.set_is_lost(position.is_lost() || state.lineage().leader_term() < position.term() ||
                       state.index() < position.index() ||
                       (!recoveries.empty() &&
                        may_have_lost_record(*recoveries.rbegin(),
                                             make_observation(position.shard(), position.term(),
                                                              position.index()))));
  message.set_payload(payload.SerializeAsString());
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
    for (proto::Object& object : *state.mutable_objects())
      vacate_unlinked_seats(*object.mutable_data());
    for (proto::Message& message : *state.mutable_messages()) mark_lost_transfer(cut, message);
    for (proto::ForwardedMessage& forwarded : *state.mutable_forwarded_messages()) {
      if (forwarded.has_message()) mark_lost_transfer(cut, *forwarded.mutable_message());
    }
  }
  if (!cut.gaps.empty()) {
    cancel_one_sided_links(cut);
    restore_rows(cut);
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
