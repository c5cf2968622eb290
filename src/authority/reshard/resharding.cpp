#include "authority/reshard/resharding.h"

#include <fmt/format.h>

#include "authority/editor/store_editor.h"
#include "authority/repair/tombstone_builder.h"
#include "authority/reshard/city_merger.h"
#include "authority/reshard/district_planner.h"
#include "core/check.h"
#include "objects/group_extent.h"
#include "objects/rejection.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/directory_area.h"

namespace nimbara {
namespace {

using States = std::vector<proto::ShardState>;

// Returns the own fields of every shard number that the city has ever had, and of the new ones.
States list_shard_numbers(const MergedCity& city, std::size_t shard_count) {
  States states = city.own_fields;
  for (const proto::RetiredShard& retired : city.common_fields.definition().retired_shards()) {
    NIMBARA_CHECK(retired.shard() == states.size(), "retired_shards must follow the districts");
    proto::ShardState& state = states.emplace_back();
    state.set_index(retired.index());
    state.set_last_session(retired.last_session());
    state.set_last_counter(retired.last_counter());
  }
  proto::ShardState unused;
  unused.set_index(1);
  unused.set_last_session(to_number(genesis_session));
  states.resize(std::max(states.size(), shard_count), unused);
  return states;
}

States make_empty_states(const MergedCity& city, std::size_t shard_count) {
  States states = list_shard_numbers(city, shard_count);
  proto::ShardState common = city.common_fields;
  proto::WorldDefinition& definition = *common.mutable_definition();
  definition.clear_retired_shards();
  for (std::size_t shard = shard_count; shard < states.size(); ++shard) {
    proto::RetiredShard& retired = *definition.add_retired_shards();
    retired.set_shard(shard);
    retired.set_home_shard(shard % shard_count);
    retired.set_index(states[shard].index());
    retired.set_last_session(states[shard].last_session());
    retired.set_last_counter(states[shard].last_counter());
  }
  assign_district_areas(
      shard_count,
      [&](std::size_t district_count) {
        return plan_districts(city.store, from_proto(definition.bounds()), district_count);
      },
      definition);
  proto::Session& session = *common.add_sessions();
  session.set_id(to_number(genesis_session));
  session.set_is_closed(true);
  states.resize(shard_count);
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    definition.set_shard(shard);
    states[shard].MergeFrom(common);
  }
  return states;
}

// The new shard of each root.
class RootPlacement {
 public:
  RootPlacement(const ObjectStore& store, const proto::WorldDefinition& definition)
      : store_(store), definition_(definition) {
    std::vector<std::string> wide_groups;
    for (const Object& root : store.get_elements()) {
      if (!root.is_root() || shards_.contains(root.id)) continue;
      const std::vector<ObjectId> members = store.collect_group(root);
      const ShardId shard = select_shard(members);
      for (const ObjectId id : members) shards_[id] = shard;
      try {
        if (!definition.districts().empty()) check_group_width(store, members);
      } catch (const Rejection& rejection) {
        const Vector3& position = store.get(members.front()).pose.position;
        wide_groups.push_back(fmt::format("at [{:.0f}, {:.0f}], {}", to_meters(position.x),
                                          to_meters(position.y), rejection.detail));
      }
    }
    if (wide_groups.empty()) return;
    throw std::runtime_error(fmt::format(
        "the city can't have {} shards. Uncouple these groups, and make another backup:\n  {}",
        definition.districts_size(), fmt::join(wide_groups, "\n  ")));
  }

  // For an id that is no root, returns the shard that answers for it.
  [[nodiscard]] std::uint32_t find_shard(ObjectId id) const {
    const auto entry = shards_.find(id);
    const std::uint32_t shard =
        to_number(entry != shards_.end() ? entry->second : get_home_shard(definition_, id));
    return shard < get_shard_count(definition_) ? shard : to_number(directory_shard);
  }

 private:
  // A root needs no tombstone in its home shard, and a city may have millions of records.
  [[nodiscard]] ShardId select_shard(std::span<const ObjectId> members) const {
    const Object* door = find_obstacle(store_, members);
    const Object& anchor = door != nullptr ? *door : store_.get_anchor(store_.get(members.front()));
    return anchor.has_pose ? find_district(definition_, anchor.pose.position)
                           : get_home_shard(definition_, anchor.id);
  }

  const ObjectStore& store_;
  const proto::WorldDefinition& definition_;
  HashMap<ObjectId, ShardId> shards_;
};

void place_console_characters(ObjectStore& store, const proto::WorldDefinition& definition) {
  std::vector<Object> characters;
  for (const Object& object : store.get_elements()) {
    if (const std::optional<Pose> pose = find_console_pose(definition, object.data->unique_key()))
      characters.emplace_back(object).pose = *pose;
  }
  for (Object& character : characters) store.put(std::move(character));
}

void distribute_objects(const ObjectStore& store, const RootPlacement& placement, States& states) {
  std::vector<IndexSet> indexes(states.size());
  for (IndexSet& index_set : indexes) index_set.install_definition(states.front().definition());
  for (const Object& object : store.get_elements()) {
    const std::uint32_t shard = placement.find_shard(store.get_root(object).id);
    *states[shard].add_objects() = to_proto(object);
    indexes[shard].update_keys(nullptr, &object);
  }
  for (std::size_t shard = 0; shard < states.size(); ++shard) {
    indexes[shard].mark_complete();
    indexes[shard].visit_parts(
        [&](proto::IndexPart part) { *states[shard].add_index_parts() = std::move(part); });
  }
}

void distribute_messages(std::vector<proto::Message> messages, const RootPlacement& placement,
                         States& states) {
  for (proto::Message& message : messages) {
    const std::uint32_t shard = placement.find_shard(ObjectId{message.target()});
    if (message.has_loan()) {
      message.mutable_loan()->set_lender_shard(shard);
      message.mutable_loan()->clear_next_shard();
    }
    *states[shard].add_messages() = std::move(message);
  }
}

// The loader of a state indexes the keys that its objects carry.
void remove_local_keys(proto::ShardState& directory) {
  HashMap<std::uint64_t, std::string_view> local_keys;
  for (const proto::Object& object : directory.objects()) {
    if (!object.data().unique_key().empty()) local_keys[object.id()] = object.data().unique_key();
  }
  const auto is_local = [&](const proto::ClaimKey& entry) {
    return local_keys[entry.object()] == entry.key();
  };
  auto& keys = *directory.mutable_remote_keys();
  keys.erase(std::remove_if(keys.begin(), keys.end(), is_local), keys.end());
}

}  // namespace

States reshard_city(std::span<const Authority* const> shards, std::size_t shard_count) {
  NIMBARA_CHECK(shard_count >= 1 && shard_count <= max_shard_count, "shard_count is out of range");
  MergedCity city = merge_city(shards);
  States states = make_empty_states(city, shard_count);
  place_console_characters(city.store, states.front().definition());
  const RootPlacement placement(city.store, states.front().definition());
  distribute_objects(city.store, placement, states);
  distribute_messages(std::move(city.messages), placement, states);
  for (const ObjectId id : city.recovery_accounts)
    states[placement.find_shard(id)].add_recovery_accounts(to_number(id));
  remove_local_keys(states.front());
  rebuild_tombstones(states);
  return states;
}

}  // namespace nimbara
