#include "authority/apply/import_applier.h"

#include <algorithm>

#include "authority/apply/grant_assigner.h"
#include "authority/apply/key_registrar.h"
#include "authority/apply/message_router.h"
#include "authority/apply/outbox_writer.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

// In rules version 4, a forced recovery that had lost a message's routing repeated it.
// An item that `store`
// has at a higher tick has been received since the message was sent, and must not be overwritten.
// Its remaining contents go to the target. A stack with more units than the resident one stays,
// unless the resident one is in the same received container: it may be a duplicate with own units.
void remove_received_items(const ObjectStore& store, proto::Message& message) {
  HashSet<std::uint64_t> received_ids;
  for (const proto::Object& item : message.items()) {
    const Object* resident = store.find(ObjectId{item.id()});
    if (resident == nullptr || resident->tick <= Tick{item.tick()}) continue;
    const bool is_in_received_container =
        received_ids.contains(item.holder()) && resident->holder == ObjectId{item.holder()};
    if (is_in_received_container || resident->data->quantity() >= item.data().quantity())
      received_ids.insert(item.id());
  }
  auto& items = *message.mutable_items();
  const auto is_received = [&](const proto::Object& item) {
    return received_ids.contains(item.id());
  };
  items.erase(std::ranges::remove_if(items, is_received).begin(), items.end());
  for (proto::Object& item : items) {
    if (received_ids.contains(item.holder())) item.clear_holder();
  }
}

}  // namespace

void ImportApplier::apply_import(const proto::Import& import) {
  check_other_shard(*metadata_.definition, import.source_shard());
  for (const proto::ForwardedMessage& forwarded : import.messages()) {
    check_forwarded_message(forwarded);
  }
  for (const proto::SealedGroup* group : select_new_groups(import)) {
    const auto is_resident = [&](const proto::Object& object) {
      return get_store().find(ObjectId{object.id()}) != nullptr;
    };
    if (std::ranges::any_of(group->objects(), is_resident)) {
      import_group(renumber_duplicate_items(*group));
    } else {
      import_group(*group);
    }
    metadata_.transfers.record_import(ShardId{import.source_shard()}, *group);
  }
  const ShardId source{import.source_shard()};
  const proto::Import::OutboxPosition& position = import.outbox_position();
  metadata_.transfers.skip_groups(source, position.released_group_sequence());
  if (import.groups().empty() && import.messages().empty() &&
      position.preceding_message_sequence() >
          metadata_.transfers.get_last_imported_sequence(source))
    metadata_.transfers.edit_sequences(source).set_last_imported(
        position.preceding_message_sequence());
  for (const proto::ForwardedMessage& forwarded : import.messages()) {
    const std::uint64_t preceding_sequence =
        import.has_outbox_position() && &forwarded == &import.messages(0)
            ? position.preceding_message_sequence()
            : forwarded.sequence() - 1;
    const std::uint64_t last_sequence = metadata_.transfers.get_last_imported_sequence(source);
    if (preceding_sequence <= last_sequence && last_sequence < forwarded.sequence())
      import_message(source, forwarded);
  }
}

std::vector<const proto::SealedGroup*> ImportApplier::select_new_groups(
    const proto::Import& import) const {
  const auto is_new = [&](const proto::Object& object) {
    return object.holder() != 0 ||
           Epoch{object.epoch()} > state_.locate_object(ObjectId{object.id()}).epoch;
  };
  std::vector<const proto::SealedGroup*> groups;
  HashSet<ObjectId> new_ids;
  std::uint64_t last_counter = metadata_.last_counter;
  for (const proto::SealedGroup& group : import.groups()) {
    check_sealed_group(group);
    const bool is_repeated =
        group.sequence() != 0 &&
        metadata_.transfers.has_imported_group(ShardId{import.source_shard()}, group.sequence());
    // A forced recovery may have set a root's epoch below that of this shard's tombstone.
    const bool is_sequence_sufficient = group.sequence() != 0 && import.has_outbox_position();
    if (is_repeated || (!is_sequence_sufficient && !std::ranges::all_of(group.objects(), is_new)))
      continue;
    for (const proto::Object& object : group.objects()) {
      const ObjectId id{object.id()};
      if (get_store().find(id) == nullptr && new_ids.insert(id).second) continue;
      if (object.holder() == 0 || !Rules{metadata_.rules_version}.renumbers_duplicate_items ||
          ++last_counter > max_object_counter) {
        throw_rejection(proto::VERDICT_INVALID_OPERATION,
                        "imported object {} is in this shard already", object.id());
      }
    }
    groups.push_back(&group);
  }
  return groups;
}

// A forced recovery of release 0.4.0 may have left an item in two shards. A rejection would block
// the route, and each copy may have its own units by now, so the arriving one becomes another item.
proto::SealedGroup ImportApplier::renumber_duplicate_items(proto::SealedGroup group) {
  HashMap<std::uint64_t, std::uint64_t> new_ids;
  for (proto::Object& item : *group.mutable_objects()) {
    if (const auto holder = new_ids.find(item.holder()); holder != new_ids.end())
      item.set_holder(holder->second);
    if (item.holder() == 0 || get_store().find(ObjectId{item.id()}) == nullptr) continue;
    const ObjectId id =
        make_object_id(ShardId{metadata_.definition->shard()}, {}, ++metadata_.last_counter);
    item.set_id(new_ids[item.id()] = to_number(id));
    item.mutable_data()->clear_unique_key();
    item.mutable_data()->clear_key_claims();
  }
  return group;
}

void ImportApplier::import_group(const proto::SealedGroup& group) {
  for (const proto::Object& object : group.objects()) {
    Object imported = from_proto(object);
    if (imported.is_root()) {
      imported.epoch =
          std::max(imported.epoch, get_successor(state_.locate_object(imported.id).epoch));
    }
    // After a forced recovery has lost a registration, the account may have a later character.
    const std::string& key = object.data().unique_key();
    if (Rules{metadata_.rules_version}.drops_taken_account_keys_on_import &&
        ShardId{metadata_.definition->shard()} == directory_shard &&
        key.starts_with(account_key_prefix) && keys_.is_taken(key) &&
        keys_.find_owner(key) != imported.id) {
      auto data = std::make_shared<proto::ObjectData>(*imported.data);
      data->clear_unique_key();
      imported.data = std::move(data);
    }
    state_.insert_object(std::move(imported));
    result_.changes.push_back({.id = ObjectId{object.id()}});
  }
  const ObjectId root{group.objects(0).id()};
  std::vector<ObjectId>& accounts = metadata_.recovery_accounts;
  if (group.is_recovery_account() && std::ranges::count(accounts, root) == 0) {
    accounts.insert(accounts.begin(), root);  // The last one takes this shard's goods.
  }
  GrantAssigner(state_, result_)
      .assign_imported_group(root, PartitionId{group.destination_partition()});
}

void ImportApplier::import_message(ShardId source, const proto::ForwardedMessage& forwarded) {
  metadata_.transfers.edit_sequences(source).set_last_imported(forwarded.sequence());
  if (forwarded.key_claim().object() != 0)
    return KeyRegistrar(state_, result_).apply_claim_notice(forwarded.key_claim());
  if (const ObjectId id{forwarded.deleted_object()}; id != ObjectId{}) {
    std::set<ShardId> shards = metadata_.transfers.retire_tombstone(id);
    shards.erase(source);
    OutboxWriter(state_, result_).send_deletion_notices(id, shards);
    return KeyRegistrar(state_, result_).release_key(id);
  }
  if (!forwarded.has_message()) {
    // Sent before rules version 3, where the tombstone refuses a late repetition of the ClaimKey.
    const ObjectId id{forwarded.deleted_key_owner()};
    metadata_.transfers.tombstones.put(id, {std::max(state_.locate_object(id).epoch, Epoch{1})});
    return KeyRegistrar(state_, result_).release_key(id);
  }
  if (Rules{metadata_.rules_version}.drops_duplicate_items_on_import &&
      !forwarded.message().has_loan() && !metadata_.transfers.is_fenced) {
    proto::Message message = forwarded.message();
    remove_received_items(get_store(), message);
    state_.insert_message(message);
  } else {
    state_.insert_message(forwarded.message());
  }
  MessageRouter(state_, result_).route_message(MessageId{forwarded.message().id()});
}

}  // namespace nimbara
