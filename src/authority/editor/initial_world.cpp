#include "authority/editor/initial_world.h"

#include <algorithm>

#include "authority/editor/store_editor.h"
#include "core/limits.h"
#include "protocol/codec/conversions.h"

namespace nimbara {
namespace {

constexpr std::uint32_t max_tick_hz = 200;

void check_holders(const ObjectStore& store, const Object& object) {
  const Object* holder = &object;
  for (std::size_t depth = 0; holder != nullptr && depth <= max_holder_depth; ++depth) {
    if (holder->is_root()) return;
    holder = store.find(holder->holder);
  }
  throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} has no root within {} holders",
                  to_number(object.id), max_holder_depth);
}

void check_links(const ObjectStore& store, const Object& object) {
  std::uint64_t previous_link = 0;
  for (const std::uint64_t link : object.data->links()) {
    const Object* other = store.find(ObjectId{link});
    if (link <= previous_link || other == nullptr || other == &object || !object.is_root() ||
        std::count(other->data->links().begin(), other->data->links().end(),
                   to_number(object.id)) != 1) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION,
                      "link {} of object {} is unordered, one-sided, or not between two roots",
                      link, to_number(object.id));
    }
    previous_link = link;
  }
}

// Applies the limits that StoreEditor enforces on later changes.
void check_contents_and_groups(const ObjectStore& store, bool is_group_width_limited) {
  HashSet<ObjectId> grouped_ids;
  for (const Object& object : store.get_elements()) {
    if (store.get_held_ids(object.id).size() > max_held_object_count) {
      throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "object {} holds more than {} objects",
                      to_number(object.id), max_held_object_count);
    }
    if (object.data->links().empty() || grouped_ids.contains(object.id)) continue;
    const std::vector<ObjectId> members = store.collect_group(object);
    if (is_group_width_limited) check_group_width(store, members);
    grouped_ids.insert(members.begin(), members.end());
    if (members.size() > max_group_member_count) {
      throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "the group of object {} exceeds {} members",
                      to_number(object.id), max_group_member_count);
    }
    if (std::ranges::any_of(members,
                            [&](ObjectId id) { return store.get(id).session != object.session; })) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION,
                      "the group of object {} has both live and dormant members",
                      to_number(object.id));
    }
  }
}

// A shard's number is an index into the districts.
void check_district_numbers(const proto::WorldDefinition& definition) {
  std::uint32_t district_count = 0;
  for (const proto::District& district : definition.districts()) {
    if (district.shard() != district_count) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "district {} has shard {}", district_count,
                      district.shard());
    }
    ++district_count;
  }
  if (district_count > 0 && definition.shard() >= district_count) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "shard {} is not below the district count {}",
                    definition.shard(), district_count);
  }
}

}  // namespace

void check_definition(const proto::WorldDefinition& definition) {
  if (definition.tick_hz() == 0 || definition.tick_hz() > max_tick_hz ||
      !definition.new_character().links().empty()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "tick_hz {} is not in 1 to {}, or new_character has links",
                    definition.tick_hz(), max_tick_hz);
  }
  check_district_numbers(definition);
  proto::Object character;
  *character.mutable_data() = definition.new_character();
  check_new_object(character);
}

void check_references(const ObjectStore& store) {
  for (const Object& object : store.get_elements()) {
    check_holders(store, object);
    check_links(store, object);
  }
}

ObjectStore load_initial_world(const proto::CreateWorld& world) {
  const proto::WorldDefinition& definition = world.definition();
  check_definition(definition);
  ObjectStore store;
  HashSet<std::string> keys;
  for (const proto::Object& message : world.objects()) {
    check_new_object(message);
    Object object = from_proto(message);
    const std::uint32_t counter = get_object_counter(object.id);
    const std::string& key = message.data().unique_key();
    if (counter == 0 || object.id != make_object_id(ShardId{definition.shard()}, {}, counter) ||
        store.find(object.id) != nullptr || (!key.empty() && !keys.insert(key).second)) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION,
                      "object {} has an id outside session 0, or repeats an id or a key",
                      message.id());
    }
    object.session = object.layers != 0 ? genesis_session : SessionId{};
    object.partition = {};
    object.epoch = Epoch{object.is_root() ? 1U : 0U};
    object.grant_index = {};
    store.put(std::move(object));
  }
  check_references(store);
  check_contents_and_groups(store, !definition.districts().empty());
  return store;
}

Object make_registered_character(const proto::WorldDefinition& definition, std::uint32_t counter) {
  const auto& spawn_points = definition.spawn_points();
  return {.id = make_object_id(ShardId{definition.shard()}, {}, counter),
          .epoch = Epoch{1},
          .pose = spawn_points.empty()
                      ? Pose{}
                      : from_proto(spawn_points[static_cast<int>(counter) % spawn_points.size()]),
          .has_pose = true,
          .data = std::make_shared<const proto::ObjectData>(definition.new_character())};
}

}  // namespace nimbara
