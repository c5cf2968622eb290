#include "game/actions/instances.h"

#include <algorithm>

#include "game/actions/privileged_actions.h"
#include "game/space/motion.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

void save_change(Transaction& transaction, ObjectId registry, InstanceTable& table,
                 InstanceId instance) {
  table.advance_state(instance, transaction);
  proto::ServerState state = get_server_state(*transaction.get_object(registry).data);
  state.set_instance_change_count(table.count_changes());
  transaction.set_state(registry, state);
}

bool must_outlive_instance(const ObjectStore& store, ObjectId id) {
  const Object& root = store.get(id);
  return get_kind(root) == proto::KIND_PLAYER_CHARACTER ||
         get_kind(root) == proto::KIND_PLAYER_VEHICLE || root.data->balance() != 0 ||
         !store.get_held_ids(id).empty() || !root.data->unique_key().empty() ||
         !root.data->key_claims().empty();
}

}  // namespace

std::uint64_t get_instance_change_count(const Object& registry) {
  return get_server_state(*registry.data).instance_change_count();
}

InstanceId create_instance(Transaction& transaction, ObjectId registry,
                           InstanceId instance_template) {
  InstanceTable table(transaction);
  const std::optional<InstanceId> instance = table.find_next_id(instance_template);
  require_within_limit(instance.has_value(), "template {} has reached the limit of {} creations",
                       to_number(instance_template), max_copy_count);
  const InstanceId id = instance.value_or(InstanceId{});
  save_change(transaction, registry, table, id);
  return id;
}

bool delete_instance(Transaction& transaction, ObjectId registry, InstanceId instance) {
  InstanceTable table(transaction);
  if (table.get_state(instance) != CopyState::existing) return false;
  save_change(transaction, registry, table, instance);
  return true;
}

void evict_group(Transaction& transaction, ObjectId root, bool may_delete) {
  const ObjectStore& store = transaction.get_store();
  if (!store.contains(root)) return;
  const Object object = transaction.get_object(root);
  if (InstanceTable(transaction).get_state(object.pose.instance) != CopyState::deleted) return;
  const std::vector<ObjectId> member_ids = store.collect_group(object);
  if (may_delete && std::ranges::none_of(member_ids, [&](ObjectId id) {
        return must_outlive_instance(store, id);
      })) {
    return delete_object(transaction, object);
  }
  const proto::InstanceTemplate* instance_template =
      find_template_of_copy(transaction.get_definition(), object.pose.instance);
  // The definition with the template has yet to reach this district.
  if (instance_template == nullptr) throw Refusal{proto::RESULT_UNAVAILABLE};
  // An offset could lead into a wall, or out of the world's bounds.
  for (const ObjectId id : member_ids) {
    if (store.get(id).pose.position != object.pose.position)
      reposition_root(transaction, id, object.pose);
  }
  teleport_above_floor(transaction, object, from_proto(instance_template->exit()));
}

}  // namespace nimbara::game
