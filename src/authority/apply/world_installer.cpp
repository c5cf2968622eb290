#include "authority/apply/world_installer.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "authority/apply/chunk_rules.h"
#include "authority/apply/departure_recorder.h"
#include "authority/apply/grant_assigner.h"
#include "authority/editor/initial_world.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

// Shard 0 orders the changes. The other shards copy its definition, and may skip versions.
void check_version(const proto::WorldDefinition& current, const proto::ChangeDefinition& change) {
  const std::uint64_t version = change.definition().version();
  const bool is_copy = current.shard() != 0 && change.new_objects().empty();
  if (is_copy ? version <= current.version() : version != current.version() + 1) {
    throw_rejection(proto::VERDICT_STALE_DEFINITION, "definition version {} does not follow {}",
                    version, current.version());
  }
}

void check_immutable_fields(const proto::WorldDefinition& current,
                            const proto::WorldDefinition& next) {
  // Slots, velocities and saved timers are all expressed in steps.
  if (next.tick_hz() != current.tick_hz()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "tick_hz is {}, but the world was created with {}, and it can't change",
                    next.tick_hz(), current.tick_hz());
  }
  const auto are_equal = [](const proto::District& first, const proto::District& second) {
    return google::protobuf::util::MessageDifferencer::Equals(first.area(), second.area()) &&
           first.shard() == second.shard();
  };
  if (next.shard() != current.shard() ||
      !std::ranges::equal(next.districts(), current.districts(), are_equal)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "the shard and the districts' areas can't change");
  }
  if (!std::ranges::equal(next.retired_shards(), current.retired_shards(),
                          google::protobuf::util::MessageDifferencer::Equals)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "retired_shards can't change");
  }
}

// Returns the new objects with the ids that follow `last_counter`.
google::protobuf::RepeatedPtrField<proto::Object> allocate_ids(
    const proto::ChangeDefinition& change, std::uint32_t last_counter) {
  const auto object_count = static_cast<std::uint32_t>(change.new_objects_size());
  if (object_count > max_object_counter - last_counter) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "{} new objects exceed the log's {} ids",
                    object_count, max_object_counter);
  }
  const auto translate_id = [&](std::uint64_t number) {
    if (number == 0 || number > object_count) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION,
                      "a new object names object {}; expected 1 to {}", number, object_count);
    }
    return to_number(make_object_id(ShardId{change.definition().shard()}, {},
                                    last_counter + static_cast<std::uint32_t>(number)));
  };
  google::protobuf::RepeatedPtrField<proto::Object> objects = change.new_objects();
  for (proto::Object& object : objects) {
    object.set_id(translate_id(object.id()));
    if (object.holder() != 0) object.set_holder(translate_id(object.holder()));
    for (std::uint64_t& link : *object.mutable_data()->mutable_links()) link = translate_id(link);
  }
  return objects;
}

}  // namespace

void WorldInstaller::create_world(const proto::CreateWorld& world) {
  AuthorityState loaded;  // So that a rejection changes nothing.
  loaded.store = load_initial_world(world);
  loaded.store.pack_all_dormant_groups();
  ObjectId highest_id = make_object_id(ShardId{world.definition().shard()}, {}, 0);
  for (const proto::Object& object : world.objects()) {
    loaded.keys.put_key(object.data().unique_key(), ObjectId{object.id()});
    highest_id = std::max(highest_id, ObjectId{object.id()});
  }
  highest_id =
      std::max(highest_id, loaded.load_packed_groups(world.dormant_groups(), GroupCheck::contents));
  if (highest_id > make_object_id(ShardId{world.definition().shard()}, {}, max_object_counter)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} has an id outside session 0",
                    to_number(highest_id));
  }
  for (const std::string& chunk : world.asset_chunks())
    store_chunk(chunk, {}, loaded.metadata.asset_chunks);
  metadata_.asset_chunks = select_chunks(world.definition(), loaded.metadata.asset_chunks);
  store_ = std::move(loaded.store);
  keys_ = std::move(loaded.keys);
  metadata_.last_counter = get_object_counter(highest_id);
  metadata_.has_packed_origin = !world.dormant_groups().empty();
  metadata_.definition = std::make_shared<const proto::WorldDefinition>(world.definition());
  state_.indexes.install_definition(world.definition());
  metadata_.last_session = genesis_session;
  GrantAssigner(state_, result_).list_genesis_session();
}

void WorldInstaller::change_definition(const proto::ChangeDefinition& change) {
  check_version(*metadata_.definition, change);
  check_immutable_fields(*metadata_.definition, change.definition());
  check_definition(change.definition());
  const ObjectStore new_objects = check_new_objects(allocate_ids(change, metadata_.last_counter));

  metadata_.asset_chunks = select_chunks(change.definition(), metadata_.asset_chunks);
  metadata_.definition = std::make_shared<const proto::WorldDefinition>(change.definition());
  state_.indexes.install_definition(change.definition());
  metadata_.last_counter += change.new_objects_size();
  result_.has_definition_changed = true;
  create_objects(new_objects);
}

ObjectStore WorldInstaller::check_new_objects(
    google::protobuf::RepeatedPtrField<proto::Object> objects) const {
  // Only these parts of the definition decide whether the objects are valid.
  proto::CreateWorld world;
  world.mutable_definition()->set_shard(metadata_.definition->shard());
  world.mutable_definition()->set_tick_hz(metadata_.definition->tick_hz());
  *world.mutable_definition()->mutable_districts() = metadata_.definition->districts();
  *world.mutable_objects() = std::move(objects);
  ObjectStore new_objects = load_initial_world(world);
  for (const Object& object : new_objects.get_elements()) {
    if (keys_.is_taken(object.data->unique_key())) {
      throw_rejection(proto::VERDICT_KEY_TAKEN, "key '{}' is taken", object.data->unique_key());
    }
  }
  return new_objects;
}

void WorldInstaller::create_objects(const ObjectStore& new_objects) {
  for (const Object& object : new_objects.get_elements()) {
    state_.insert_object(object);
    result_.changes.push_back({.id = object.id});
  }
  const std::size_t creation_count = result_.changes.size();
  for (const Object& object : new_objects.get_elements()) {
    // An earlier member of its group may have been sealed or granted.
    const Object* stored = object.layers == 0 ? nullptr : get_store().find(object.id);
    if (stored != nullptr && stored->session == genesis_session) place_group(*stored);
  }
  result_.changes.resize(creation_count);  // A seal has listed its objects again.
}

void WorldInstaller::place_group(const Object& member) {
  const std::optional<ShardId> district = state_.find_foreign_district(member);
  if (district && Rules{metadata_.rules_version}.seals_foreign_placements) {
    DepartureRecorder(state_, result_)
        .seal_group(store_.collect_group(member), *district, {}, /*covered_slot=*/0);
  } else if (!GrantAssigner(state_, result_).grant_at_home(member)) {
    // Without a partition, the genesis session's next takeover distributes the group.
    GrantAssigner(state_, result_).list_genesis_session();
  }
}

void WorldInstaller::fill_indexes(const proto::FillIndexes& fill) {
  if (fill.definition_version() != metadata_.definition->version()) return;
  for (std::uint64_t id = 0; const std::int64_t delta : fill.id_deltas()) {
    id += static_cast<std::uint64_t>(delta);
    state_.indexes.update_keys(nullptr, get_store().find(ObjectId{id}));
  }
  if (fill.is_last()) state_.indexes.mark_complete();
}

}  // namespace nimbara
