#include "authority/state/authority_state.h"

#include "authority/editor/initial_world.h"
#include "objects/dormant_group.h"
#include "objects/rejection.h"
#include "protocol/codec/districts.h"

namespace nimbara {

std::string validate_group(const std::string& packed_group) {
  const std::vector<Object> objects = unpack_group(packed_group);
  ObjectStore group;
  for (const Object& object : objects) group.put(object);
  check_references(group);
  return add_summary(packed_group, objects);
}

const proto::Session* AuthorityState::find_open_session(SessionId id) const {
  const auto entry = metadata.sessions.find(id);
  return entry == metadata.sessions.end() || entry->second.is_closed() ? nullptr : &entry->second;
}

ObjectLocation AuthorityState::locate_object(ObjectId id) const {
  const proto::WorldDefinition& definition = *metadata.definition;
  const ShardId own_shard{definition.shard()};
  if (const Object* object = store.find(id)) return {own_shard, object->epoch};
  if (const Tombstone* tombstone = metadata.transfers.tombstones.find(id)) {
    return {tombstone->destination, tombstone->epoch};
  }
  const ShardId origin = get_home_shard(definition, id);
  if (origin == own_shard ||
      std::cmp_greater_equal(to_number(origin), definition.districts_size())) {
    return {};
  }
  return {origin};
}

std::optional<ShardId> AuthorityState::find_foreign_district(const Object& root) const {
  const proto::WorldDefinition& definition = *metadata.definition;
  if (definition.districts().empty()) return std::nullopt;
  const Object& anchor = store.get_anchor(root);
  const ShardId district = find_district(definition, anchor.pose.position);
  if (!anchor.has_pose || district == ShardId{definition.shard()}) return std::nullopt;
  return district;
}

void AuthorityState::insert_object(Object object) {
  keys.put_key(object.data->unique_key(), object.id);
  indexes.update_keys(nullptr, &object);
  store.put(std::move(object));
}

void AuthorityState::insert_message(const proto::Message& message) {
  store.put_message(std::make_shared<const proto::Message>(message));
  for (const proto::Object& item : message.items()) {
    keys.put_key(item.data().unique_key(), ObjectId{item.id()});
  }
}

ObjectId AuthorityState::load_packed_groups(
    const google::protobuf::RepeatedPtrField<std::string>& packed_groups, GroupCheck check) {
  // Only an initial world, which is loaded before its definition, must have unique keys. In a
  // checkpoint, a forced recovery of the directory shard may have granted a key twice.
  const bool is_initial_world = metadata.definition == nullptr;
  ObjectId highest_id{};
  for (const std::string& packed_group : packed_groups) {
    const auto group = std::make_shared<const std::string>(
        check == GroupCheck::summary && has_summary(packed_group) ? packed_group
                                                                  : validate_group(packed_group));
    const std::vector<SummaryEntry> summary = read_summary(*group);
    for (const SummaryEntry& entry : summary) {
      const std::string key(entry.unique_key);
      if (store.contains(entry.id) || (is_initial_world && keys.is_taken(key))) {
        throw_rejection(proto::VERDICT_INVALID_OPERATION,
                        "dormant object {} repeats an id or a key", to_number(entry.id));
      }
      keys.put_key(key, entry.id);
    }
    store.insert_packed_group(group, summary);
    highest_id = std::max(highest_id, summary.back().id);
  }
  return highest_id;
}

}  // namespace nimbara
