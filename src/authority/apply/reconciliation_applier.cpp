#include "authority/apply/reconciliation_applier.h"

#include <algorithm>

#include "authority/apply/departure_recorder.h"
#include "authority/apply/key_registrar.h"
#include "authority/apply/message_router.h"
#include "authority/apply/outbox_writer.h"
#include "protocol/codec/districts.h"
#include "protocol/game.pb.h"

namespace nimbara {

void ReconciliationApplier::retire_lost_root(const proto::RetireLostRoot& record) {
  const ObjectId id{record.object()};
  const Tombstone* tombstone = find_departure(id, Epoch{record.epoch()});
  if (tombstone == nullptr) {
    result_.verdict = proto::VERDICT_DUPLICATE;
    return;
  }
  const ShardId destination = tombstone->destination.value_or(directory_shard);
  std::set<ShardId> shards = metadata_.transfers.retire_tombstone(id);
  shards.insert({destination, directory_shard});
  OutboxWriter(state_, result_).send_deletion_notices(id, shards);
  KeyRegistrar(state_, result_).release_key(id);
}

void ReconciliationApplier::discard_duplicates(const proto::DiscardDuplicates& record) {
  check_other_shard(*metadata_.definition, record.other_shard());
  const ShardId other_shard{record.other_shard()};
  if (record.group_sequence() != 0 &&
      metadata_.transfers.has_imported_group(other_shard, record.group_sequence())) {
    return;
  }
  for (const proto::Fence& fence : record.objects()) {
    const ObjectId id{fence.object()};
    if (!get_store().contains(id)) continue;
    Object object = get_store().get(id);
    if (object.is_root() && object.epoch > Epoch{fence.epoch()}) continue;
    close_session(object);
    object.epoch = Epoch{fence.epoch()};
    object.is_root() ? discard_root(object, other_shard) : discard_item(id);
  }
  for (const proto::ItemTick& later_copy : record.items()) {
    const Object* item = get_store().find(ObjectId{later_copy.item()});
    if (item == nullptr || item->is_root() || item->tick >= Tick{later_copy.tick()}) continue;
    close_session(*item);
    discard_item(item->id);
  }
  erase_empty_accounts();
  MessageRouter(state_, result_).forward_messages_of_departures();
}

void ReconciliationApplier::redirect_tombstone(const proto::Tombstone& record) {
  check_other_shard(*metadata_.definition, record.destination_shard());
  const ObjectId id{record.object()};
  if (const Tombstone* earlier = find_departure(id, Epoch{record.epoch()})) {
    Tombstone tombstone = *earlier;
    tombstone.destination = ShardId{record.destination_shard()};
    metadata_.transfers.tombstones.put(id, std::move(tombstone));
  }
}

void ReconciliationApplier::restore_references(const proto::RestoreReferences& record) {
  if (!record.roots().empty()) check_other_shard(*metadata_.definition, record.shard());
  SharedIdMap<Tombstone>& tombstones = metadata_.transfers.tombstones;
  for (const proto::Fence& root : record.roots()) {
    const ObjectId id{root.object()};
    if (get_store().contains(id) || tombstones.find(id) != nullptr) continue;
    tombstones.put(id, {Epoch{root.epoch()}, ShardId{record.shard()}, /*is_removable=*/true});
  }
  KeyRegistrar(state_, result_).restore_keys(record);
}

void ReconciliationApplier::cancel_lost_loan(const proto::CancelLostLoan& record) {
  const Object* root = get_store().find(ObjectId{record.root()});
  if (root == nullptr || !root->is_lent() || root->data->borrower() != record.borrower()) {
    result_.verdict = proto::VERDICT_DUPLICATE;
    return;
  }
  close_session(*root);
  for (const ObjectId id : get_store().collect_group(*root)) {
    record_change(id);
    Object member = store_.get(id);
    auto data = std::make_shared<proto::ObjectData>(*member.data);
    data->clear_borrower();
    member.data = std::move(data);
    store_.put(std::move(member));
  }
}

const Tombstone* ReconciliationApplier::find_departure(ObjectId id, Epoch epoch) const {
  const Tombstone* tombstone = metadata_.transfers.tombstones.find(id);
  const bool has_departed = !get_store().contains(id) && tombstone != nullptr &&
                            tombstone->destination && tombstone->epoch == epoch;
  return has_departed ? tombstone : nullptr;
}

// The owner's copy of `object` is outdated.
void ReconciliationApplier::close_session(const Object& object) {
  const SessionId session = get_store().get_root(object).session;
  if (state_.find_open_session(session) == nullptr) return;
  metadata_.sessions.at(session).set_is_closed(true);
  result_.has_closed_sessions = true;
}

void ReconciliationApplier::discard_root(const Object& root, ShardId other_shard) {
  for (const std::uint64_t link : root.data->links()) {
    record_change(ObjectId{link});
    Object member = store_.get(ObjectId{link});
    auto data = std::make_shared<proto::ObjectData>(*member.data);
    data->mutable_links()->erase(std::ranges::find(data->links(), to_number(root.id)));
    member.data = std::move(data);
    store_.put(std::move(member));
  }
  recover_contents(root.id);
  erase_object(root.id);
  DepartureRecorder(state_, result_).record_departure(root, other_shard);
}

// The other copy of `root` may lack some of its contents, so they go to a new recovery account.
// With tick 0, they never count as later than another copy.
void ReconciliationApplier::recover_contents(ObjectId root) {
  const std::vector<ObjectId> contents = store_.collect_contents(root);
  if (contents.empty() || metadata_.last_counter == max_object_counter) {
    for (auto id = contents.rbegin(); id != contents.rend(); ++id) erase_object(*id);
    return;
  }
  proto::RecoverMessages recovery;
  recovery.mutable_new_account()->set_kind(proto::KIND_ACCOUNT);
  MessageRouter(state_, result_).recover_messages(recovery);
  const ObjectId account = opened_accounts_.emplace_back(metadata_.recovery_accounts.back());
  for (const ObjectId id : contents) record_change(id);
  for (const ObjectId id : contents) {
    Object item = store_.get(id);
    if (item.holder == root) item.holder = account;
    item.tick = {};
    store_.put(std::move(item));
  }
}

void ReconciliationApplier::erase_empty_accounts() {
  HashSet<ObjectId> erased_ids;
  for (const ObjectId account : opened_accounts_) {
    if (!get_store().get_held_ids(account).empty()) continue;
    store_.erase(account);
    erased_ids.insert(account);
  }
  std::erase_if(metadata_.recovery_accounts, [&](ObjectId id) { return erased_ids.contains(id); });
  std::erase_if(result_.changes,
                [&](const auto& change) { return erased_ids.contains(change.id); });
}

void ReconciliationApplier::discard_item(ObjectId id) {
  const ObjectId holder = store_.get(id).holder;
  const std::span<const ObjectId> held_ids = store_.get_held_ids(id);
  for (const ObjectId held_id : std::vector(held_ids.begin(), held_ids.end())) {
    record_change(held_id);
    Object content = store_.get(held_id);
    content.holder = holder;
    store_.put(std::move(content));
  }
  erase_object(id);
}

void ReconciliationApplier::record_change(ObjectId id) {
  if (changed_ids_.insert(id).second)
    result_.changes.push_back({id, get_placement(store_.get(id))});
}

void ReconciliationApplier::erase_object(ObjectId id) {
  record_change(id);
  KeyRegistrar(state_, result_).export_key(id);
  store_.erase(id);
}

}  // namespace nimbara
