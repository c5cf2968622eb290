// Converts a shard's state to and from proto::ShardState.
#include <algorithm>
#include <stdexcept>

#include "authority/editor/initial_world.h"
#include "authority/state/authority_state.h"
#include "objects/dormant_group.h"
#include "objects/rejection.h"
#include "protocol/codec/rules.h"
#include "protocol/codec/rules_version.h"

namespace nimbara {
namespace {

// Earlier releases ignore ShardState.dormant_groups, but refuse a state with this version.
void add_dormant_groups(const AuthoritySnapshot& snapshot, proto::ShardState& state) {
  // In the order of the ids, a load fills its indexes with few cache misses.
  std::vector<std::pair<ObjectId, std::string_view>> groups;
  for (const std::string_view group : snapshot.dormant_groups.collect_groups())
    groups.emplace_back(read_summary(group).front().id, group);
  std::ranges::sort(groups);
  for (const auto& [first_id, group] : groups) state.add_dormant_groups(group.data(), group.size());
  if (!Rules{snapshot.metadata.rules_version}.packs_dormant_groups &&
      !snapshot.metadata.has_packed_origin) {
    unpack_dormant_groups(state);
  }
}

// `store` has state.objects, none of which is packed yet.
void load_record_pages(const proto::ShardState& state, ObjectStore& store) {
  for (const std::string& page : state.record_pages()) store.append_record_page(page);
  for (const proto::Object& object : state.objects()) {
    if (store.get_dormant_table().contains(ObjectId{object.id()}))
      throw_rejection(proto::VERDICT_MALFORMED, "a record page repeats object {}", object.id());
  }
}

}  // namespace

void check_rules_version(std::uint32_t version) {
  if (version > newest_rules_version) {
    throw std::runtime_error(
        fmt::format("the log needs rules version {}, but this release supports up to {}; upgrade",
                    version, newest_rules_version));
  }
}

void unpack_dormant_groups(proto::ShardState& state,
                           const HashSet<std::string>& groups_to_keep_packed) {
  auto& objects = *state.mutable_objects();
  for (std::string& group : std::exchange(*state.mutable_dormant_groups(), {})) {
    if (groups_to_keep_packed.contains(group)) {
      state.add_dormant_groups(std::move(group));
    } else {
      for (const Object& object : unpack_group(group)) *objects.Add() = to_proto(object);
    }
  }
  RecordTable records;
  for (const std::string& page : std::exchange(*state.mutable_record_pages(), {}))
    records.get_pages().append_page(page);
  records.visit_records(ObjectId{}, [&](const Object& record) {
    *objects.Add() = to_proto(record);
    return true;
  });
  std::sort(objects.pointer_begin(), objects.pointer_end(),
            [](const auto* left, const auto* right) { return left->id() < right->id(); });
}

void PagedState::visit_parts(const std::function<void(proto::ShardState)>& visitor) const {
  constexpr int max_part_page_count = 256;
  proto::ShardState part;
  records.get_pages().visit_pages([&](const MapPage& page) {
    part.add_record_pages(page.encode_page());
    if (part.record_pages_size() == max_part_page_count) visitor(std::exchange(part, {}));
  });
  rows.get_pages().visit_pages([&](const MapPage& page) {
    part.add_row_pages(page.encode_page());
    if (part.row_pages_size() == max_part_page_count) visitor(std::exchange(part, {}));
  });
  console.get_pages().visit_pages([&](const MapPage& page) {
    part.add_console_pages(page.encode_page());
    if (part.console_pages_size() == max_part_page_count) visitor(std::exchange(part, {}));
  });
  visitor(std::exchange(part, {}));
  indexes.visit_parts([&](proto::IndexPart index_part) {
    *part.add_index_parts() = std::move(index_part);
    visitor(std::exchange(part, {}));
  });
}

proto::ShardState AuthoritySnapshot::to_proto() const {
  proto::ShardState state = to_packed_proto();
  unpack_dormant_groups(state);
  return state;
}

proto::ShardState AuthoritySnapshot::to_packed_proto() const {
  proto::ShardState state;
  state.set_index(to_number(metadata.index));
  state.set_rules_version(metadata.rules_version);
  if (metadata.definition) *state.mutable_definition() = *metadata.definition;
  for (const auto& [hash, chunk] : metadata.asset_chunks) state.add_asset_chunks(*chunk);
  state.set_world_time_us(metadata.world_time_us);
  state.set_last_session(to_number(metadata.last_session));
  state.set_last_counter(metadata.last_counter);
  for (const auto& [id, session] : metadata.sessions) *state.add_sessions() = session;
  *state.mutable_map() = metadata.map;
  for (const std::string& name : metadata.revoked_credentials) state.add_revoked_credentials(name);
  for (const auto& [reader, index] : metadata.cursors) {
    proto::LogCursor& cursor = *state.add_cursors();
    cursor.set_reader(reader);
    cursor.set_index(to_number(index));
  }
  for (const auto& [index, wall_time_us] : metadata.leader_starts) {
    proto::LeaderStart& start = *state.add_leader_starts();
    start.set_index(to_number(index));
    start.set_wall_time_us(wall_time_us);
  }
  if (metadata.lineage.leader_term() != 0) *state.mutable_lineage() = metadata.lineage;
  store_transfer_state(metadata.transfers, state);
  if (!metadata.world_fields.is_empty() || metadata.world_fields.get_highest_version() != 0)
    *state.mutable_world_fields() = metadata.world_fields.to_proto();
  for (const ObjectId character : metadata.player_slots.collect_sorted_ids()) {
    proto::PlayerSlot& slot = *state.add_player_slots();
    slot.set_character(to_number(character));
    slot.set_ticket(*metadata.player_slots.find(character));
  }
  metadata.users.save_rows(state);

  std::vector<const Object*> sorted_objects;
  for (const Object& object : objects) {
    if (object.id != ObjectId{}) sorted_objects.push_back(&object);
  }
  std::ranges::sort(sorted_objects, {}, &Object::id);
  for (const Object* object : sorted_objects) *state.add_objects() = nimbara::to_proto(*object);
  for (const auto& message : messages) *state.add_messages() = *message;
  for (const ObjectId id : metadata.recovery_accounts) state.add_recovery_accounts(to_number(id));
  metadata.steps.save_steps(state);
  add_dormant_groups(*this, state);
  pages.visit_parts([&](const proto::ShardState& part) { state.MergeFrom(part); });
  return state;
}

AuthorityState load_authority_state(const proto::ShardState& state, GroupCheck check) {
  AuthorityState loaded{{.index = LogIndex{state.index()},
                         .rules_version = state.rules_version(),
                         .world_time_us = state.world_time_us(),
                         .last_session = SessionId{state.last_session()},
                         .last_counter = state.last_counter(),
                         .map = state.map()}};
  ShardMetadata& metadata = loaded.metadata;
  check_rules_version(state.rules_version());
  metadata.revoked_credentials = {state.revoked_credentials().begin(),
                                  state.revoked_credentials().end()};
  for (const proto::LogCursor& cursor : state.cursors()) {
    metadata.cursors[cursor.reader()] = LogIndex{cursor.index()};
  }
  for (const proto::LeaderStart& start : state.leader_starts()) {
    metadata.leader_starts[LogIndex{start.index()}] = start.wall_time_us();
  }
  metadata.lineage = state.lineage();
  metadata.world_fields.merge_fields(state.world_fields());
  if (state.world_time_us() < -max_world_time_us || state.world_time_us() > max_world_time_us) {
    throw std::runtime_error(
        fmt::format("the shard state has world_time_us {}; expected a magnitude of at most {}",
                    state.world_time_us(), max_world_time_us));
  }
  if (state.last_counter() > max_object_counter) {
    throw std::runtime_error(fmt::format("the shard state has last_counter {}; expected at most {}",
                                         state.last_counter(), max_object_counter));
  }
  if (state.has_definition()) {
    metadata.definition = std::make_shared<const proto::WorldDefinition>(state.definition());
  }
  for (const std::string& chunk : state.asset_chunks())
    assets::insert_chunk(chunk, metadata.asset_chunks);
  if (!assets::list_missing_chunks(state.definition(), metadata.asset_chunks).empty())
    throw std::runtime_error("the shard state lacks a chunk that its definition names");
  for (const proto::Session& session : state.sessions()) {
    if (session.id() == 0) throw std::runtime_error("the shard state has a session with id 0");
    metadata.sessions[SessionId{session.id()}] = session;
  }
  for (const proto::Object& object : state.objects()) {
    if (object.id() == 0) throw std::runtime_error("the shard state has an object with id 0");
    loaded.insert_object(from_proto(object));
  }
  for (const proto::Message& message : state.messages()) loaded.insert_message(message);
  for (const std::uint64_t id : state.recovery_accounts()) {
    metadata.recovery_accounts.push_back(ObjectId{id});
  }
  for (const proto::PlayerSlot& slot : state.player_slots())
    metadata.player_slots.put(ObjectId{slot.character()}, slot.ticket());
  for (const proto::ClaimKey& claim : state.remote_keys()) {
    loaded.keys.put_key(claim.key(), ObjectId{claim.object()});
  }
  if (!metadata.steps.load_steps(state)) {
    throw std::runtime_error("the shard state has a malformed slice in latest_steps");
  }
  try {
    if (state.has_definition()) check_definition(state.definition());
    metadata.transfers = load_transfer_state(state);
    metadata.users.load_rows(state);
    check_references(loaded.store);
    load_record_pages(state, loaded.store);
    loaded.store.pack_all_dormant_groups();
    loaded.load_packed_groups(state.dormant_groups(), check);
    metadata.has_packed_origin = !state.dormant_groups().empty();
    loaded.indexes.install_definition(state.definition());
    loaded.indexes.load_parts(state.index_parts());
    for (const std::string& page : state.row_pages()) loaded.rows.get_pages().append_page(page);
    loaded.console.load_pages(state);
  } catch (const Rejection& rejection) {
    throw std::runtime_error(fmt::format("the shard state at index {} is inconsistent: {}",
                                         state.index(), rejection.detail));
  }
  return loaded;
}

}  // namespace nimbara
