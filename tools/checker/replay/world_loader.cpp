#include "tools/checker/replay/world_loader.h"

#include <algorithm>
#include <utility>

#include "objects/dormant_group.h"

namespace nimbara::bench {

using enum Promise;

// Numbers them in the order of their cells, so that a slice or a view reads adjacent memory.
void WorldLoader::declare_initial_objects() {
  constexpr std::size_t max_count = 1U << 24U;
  std::vector<std::tuple<std::int32_t, std::int32_t, ObjectId>> cells;
  for (const proto::Object& object : state_.expected_world.objects()) {
    const ObjectId id{object.id()};
    const ShardId shard{static_cast<std::uint8_t>(get_allocating_shard(id))};
    if (cells.size() == max_count || id != make_object_id(shard, {}, cells.size() + 1)) break;
    const Cell cell =
        get_cell({.position = read_vector(object.pose().position())}, fine_cell_shift);
    cells.emplace_back(cell.x, cell.y, id);
  }
  std::ranges::sort(cells);
  state_.timeline.object_numbers.reserve(cells.size());
  std::vector<InitialObject> initial_objects(cells.size());
  for (const auto& [x, y, id] : cells) {
    initial_objects[get_object_counter(id) - 1] = {state_.declare_object(id),
                                                   to_number(get_allocating_shard(id))};
  }
  state_.timeline.initial_objects = std::move(initial_objects);
}

void WorldLoader::create_world(const proto::CreateWorld& world) {
  if (std::exchange(state_.shard->is_created, true)) {
    return state_.report({exact_replay}, "a second CreateWorld was accepted");
  }
  proto::CreateWorld expected;
  proto::WorldDefinition& definition = *expected.mutable_definition() = state_.timeline.definition;
  definition.set_shard(to_number(state_.shard->id));
  const auto& districts = world.definition().districts();
  for (int index = 0; index < std::min(definition.districts_size(), districts.size()); ++index) {
    *definition.mutable_districts(index)->mutable_replica_addresses() =
        districts[index].replica_addresses();
  }
  for (const proto::Object& object : state_.expected_world.objects()) {
    if (get_allocating_shard(ObjectId{object.id()}) == state_.shard->id)
      *expected.add_objects() = object;
  }
  if (state_.shard->id == ShardId{})
    *expected.mutable_dormant_groups() = state_.expected_world.dormant_groups();
  *expected.mutable_asset_chunks() = state_.expected_world.asset_chunks();
  for (const std::string& chunk : expected.asset_chunks()) state_.movement_limits.add_chunk(chunk);
  if (state_.is_audited() && world.SerializeAsString() != expected.SerializeAsString()) {
    state_.report({exact_replay}, "CreateWorld differs from the harness's initial world");
  }
  state_.timeline.batches[0].time = state_.time;
  state_.timeline.rounds[0].time = state_.time;
  state_.timeline.sessions[state_.to_city_id<SessionId>(to_number(genesis_session))].period = {
      state_.time, state_.time};
  install_definition(definition);
  editor_.load_initial_objects(state_.is_audited() ? world.objects() : expected.objects());
  // The offline characters have the highest ids. No record names them, so they are not replayed.
  if (!expected.dormant_groups().empty()) {
    state_.shard->last_counter =
        get_object_counter(unpack_group(*expected.dormant_groups().rbegin()).back().id);
  }
}

void WorldLoader::change_definition(const proto::DumpEntry& entry) {
  const proto::ChangeDefinition& change = entry.record().change_definition();
  if (change.definition().version() <= state_.shard->definition.version()) {
    state_.report({exact_replay}, "accepted definition version {} after {}",
                  change.definition().version(), state_.shard->definition.version());
  }
  install_definition(change.definition());
  const auto allocate_id = [&](std::uint64_t number) {
    return to_number(make_object_id(state_.shard->id, {}, state_.shard->last_counter + number));
  };
  auto objects = change.new_objects();
  for (proto::Object& object : objects) {
    object.set_id(allocate_id(object.id()));
    if (object.holder() != 0) object.set_holder(allocate_id(object.holder()));
    for (std::uint64_t& link : *object.mutable_data()->mutable_links()) link = allocate_id(link);
  }
  load_new_objects(entry, objects);
}

void WorldLoader::reserve_rows(const proto::ReserveRows& record) {
  for (const std::string& row_key : record.row_keys()) {
    const ObjectId id = make_object_id(state_.shard->id, {}, ++state_.shard->last_counter);
    if (!reserved_ids_.emplace(row_key, id).second)
      state_.report({no_duplicate}, "object {} is reserved for a known row", id);
  }
}

void WorldLoader::create_rows(const proto::DumpEntry& entry) {
  google::protobuf::RepeatedPtrField<proto::Object> objects;
  for (const proto::CreateRows::Row& row : entry.record().create_rows().rows()) {
    const int root_index = objects.size();
    for (proto::Object object : row.objects()) {
      if (objects.size() > root_index) {
        object.set_id(
            to_number(make_object_id(state_.shard->id, {}, ++state_.shard->last_counter)));
        object.set_holder(objects.at(root_index + static_cast<int>(object.holder()) - 1).id());
      } else if (std::exchange(reserved_ids_[row.row_key()], {}) != ObjectId{object.id()}) {
        return state_.report({no_duplicate},
                             "object {} has no reservation, or its row is created twice",
                             object.id());
      }
      *objects.Add() = std::move(object);
    }
  }
  load_new_objects(entry, objects);
}

void WorldLoader::load_new_objects(
    const proto::DumpEntry& entry,
    const google::protobuf::RepeatedPtrField<proto::Object>& objects) {
  versions_.begin_log_batch();
  editor_.load_initial_objects(objects);
  std::vector<ExpectedGrant> expected;
  for (const proto::Object& object : objects) {
    if (object.holder() != 0) continue;
    const ObjectNumber number = state_.find_present_object(object.id());
    std::vector<ObjectNumber> members = state_.collect_group(number);
    if (state_.objects[number].session == SessionId{} || members.front() != number) continue;
    const std::optional<ShardId> district = districts_.find_foreign_district(number);
    if (district && state_.shard->rules_version >= 5) {
      proto::Handoff::Group request;
      request.set_destination_shard(to_number(*district));
      districts_.seal_group({.members = std::move(members), .cause = GrantCause::dormancy}, request,
                            0);
      continue;
    }
    expected.push_back(
        {std::move(members), grants_.find_partition_at(number), GrantCause::creation});
  }
  grants_.apply_grants(entry, expected);
}

void WorldLoader::install_definition(const proto::WorldDefinition& definition) {
  state_.shard->definition = definition;
  for (const proto::District& district : definition.districts()) {
    if (ShardId{district.shard()} == state_.shard->id)
      state_.shard->area = read_rectangle(district.area());
  }
  if (!state_.shard->content.ParseFromString(definition.content())) state_.shard->content.Clear();
  if (state_.movement_limits.add_definition(state_.shard->id, state_.batch_number, definition,
                                            state_.shard->content)) {
    for (ReplayedObject& object : state_.objects) {
      if (object.can_move) versions_.refresh_cached_fields(object);
    }
  }
  state_.timeline.levels = state_.movement_limits.get_levels();
  state_.shard->has_action_hooks =
      std::ranges::any_of(state_.shard->content.scripts(), [](const proto::Script& script) {
        return script.source().find("before_action") != std::string::npos ||
               script.source().find("after_action") != std::string::npos;
      });
}

}  // namespace nimbara::bench
