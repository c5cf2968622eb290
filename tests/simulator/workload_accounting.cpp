#include "tests/simulator/workload_accounting.h"

#include <algorithm>

#include "game/transaction/objects.h"
#include "protocol/codec/districts.h"
#include "script/bindings/saved_state.h"
#include "tests/support/all_objects.h"

namespace nimbara {
namespace {

// The rooms that exist are those in the characters' fields. No action moves a chair or deletes one.
std::string describe_stranding(SimulatedCity& city) {
  std::map<InstanceId, int> owner_counts;
  std::map<InstanceId, int> chair_counts;
  std::vector<Object> occupants;
  for (const ShardId shard : city.list_shards()) {
    for (const Object& object : collect_all_objects(city.get_leader_state(shard).get_store())) {
      if (object.id == ObjectId{}) continue;
      for (const auto& [name, value] : game::collect_saved_fields(*object.data)) {
        if (name == "room" && value.integer() != 0)
          ++owner_counts[InstanceId{static_cast<std::uint32_t>(value.integer())}];
      }
      if (game::get_public_state(*object.data).type_name() == "chair")
        ++chair_counts[object.pose.instance];
      if (object.pose.instance != InstanceId{}) occupants.push_back(object);
    }
  }
  for (const Object& object : occupants) {
    if (owner_counts.contains(object.pose.instance)) continue;
    return fmt::format("object {} is stranded in the deleted instance {}", to_number(object.id),
                       to_number(object.pose.instance));
  }
  for (const auto& [instance, owner_count] : owner_counts) {
    if (owner_count == 1 && chair_counts[instance] == 1) continue;
    return fmt::format("instance {} has {} owners and {} chairs, expected one of each",
                       to_number(instance), owner_count, chair_counts[instance]);
  }
  return chair_counts.contains(InstanceId{}) ? "a chair has outlived its instance" : "";
}

}  // namespace

WorkloadAccounting::WorkloadAccounting(SimulatedCity& city, const CrowdedWorld& world)
    : city_(city) {
  for (const proto::Object& object : world.get_record().objects()) {
    if (has_stack_type(object.data())) initial_unit_count_ += object.data().quantity();
  }
}

void WorkloadAccounting::record_script_action(const SimulatedPlayer& player, std::uint64_t sequence,
                                              const std::string& name) {
  script_actions_.push_back({&player, sequence, name});
}

std::string WorkloadAccounting::describe_imbalance() const {
  std::int64_t unit_count = 0;
  std::map<std::string, std::int64_t> field_totals;
  std::map<ObjectId, std::string> keys;
  for (const ShardId shard : city_.list_shards()) {
    for (const Object& object : collect_all_objects(city_.get_leader_state(shard).get_store())) {
      if (object.id == ObjectId{}) continue;
      if (has_stack_type(*object.data)) unit_count += object.data->quantity();
      for (const auto& [name, value] : game::collect_saved_fields(*object.data)) {
        field_totals[name] += value.integer();
      }
      keys[object.id] = object.data->unique_key();
    }
  }
  if (unit_count != initial_unit_count_) {
    return fmt::format("the stacks have {} units, expected {}", unit_count, initial_unit_count_);
  }
  if (std::string stranding = describe_stranding(city_); !stranding.empty()) return stranding;
  std::vector<std::string> names(script_action_names.begin(), script_action_names.end());
  names.insert(names.end(), room_action_names.begin(), room_action_names.end());
  for (const std::string& name : names) {
    const auto expected_count = std::ranges::count_if(script_actions_, [&](const auto& action) {
      return action.name == name && action.player->find_result(action.sequence) == proto::RESULT_OK;
    });
    if (field_totals[name] != expected_count || field_totals[name + "_effect"] != expected_count) {
      return fmt::format("{} succeeded {} times, but ran {} times and had {} effects", name,
                         expected_count, field_totals[name], field_totals[name + "_effect"]);
    }
  }
  const Authority& directory = city_.get_leader_state(directory_shard);
  if (!directory.get_metadata().transfers.open_key_claims.empty()) return "a key claim is open";
  for (const auto& [id, key] : keys) {
    if (!key.empty() && directory.find_key_owner(key) != id) {
      return fmt::format("object {} carries key {}, which the directory has not given to it",
                         to_number(id), key);
    }
  }
  for (const ShardId shard : city_.list_shards()) {
    for (const ObjectId id :
         city_.get_leader_state(shard).get_metadata().transfers.tombstones.collect_sorted_ids()) {
      if (keys.contains(id)) continue;
      return fmt::format("shard {} has a tombstone of object {}, which is in no shard",
                         to_number(shard), to_number(id));
    }
  }
  for (const std::string key : claimed_keys) {
    const ObjectId owner = directory.find_key_owner(key);
    if (owner != ObjectId{} && keys[owner] != key) {
      return fmt::format("the directory gives key {} to object {}, which is deleted or lacks it",
                         key, to_number(owner));
    }
  }
  return "";
}

}  // namespace nimbara
