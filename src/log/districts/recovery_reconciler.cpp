#include "log/districts/recovery_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "log/districts/object_listing.h"
#include "protocol/districts.h"

namespace nimbara::shard {
namespace {

constexpr Duration query_interval = 1s;
// One pass can miss an object that moves between two shards.
constexpr int pass_count = 2;
constexpr Duration pass_interval = 1s;

}  // namespace

void RecoveryReconciler::handle_query(ConnectionId connection, ShardId source,
                                      const proto::ObjectListQuery& query) {
  proto::ShardMessage message;
  *message.mutable_object_list_answer() = list_objects(authority_, source, query);
  links_.send_answer(connection, source, std::move(message));
}

void RecoveryReconciler::handle_answer(ShardId source, const proto::ObjectListAnswer& answer) {
  const auto listing = listings_.find(source);
  if (listing == listings_.end() ||
      listing->second.query.request_number() != answer.request_number())
    return;
  if (answer.last_object() == 0) {
    const Instant repetition_time = listing->second.send_time + pass_interval;
    listings_.erase(listing);
    // A stopped shard delays the second pass, so `source` repeats its listing in the meantime.
    if (listed_shards_.insert(source).second && source != get_own_shard())
      start_listing(source, repetition_time);
    return;
  }
  listing->second = {};
  proto::ObjectListQuery& query = listing->second.query;
  query.set_request_number(++last_request_number_);
  query.set_after_object(answer.last_object());
  if (source != get_own_shard()) discard_duplicates(source, answer);
  restore_references(source, answer);
}

// A link's new leader causes a poll, so a query without one needs no deadline.
Instant RecoveryReconciler::poll(Instant now) {
  if (is_finished_ || !authority_.get_metadata().transfers.needs_reconciliation)
    return Instant::max();
  if (const auto own = listings_.find(get_own_shard());
      own != listings_.end() && now >= own->second.send_time) {
    handle_answer(own->first, list_objects(authority_, own->first, own->second.query));
  }
  const auto is_repetition = [&](const auto& entry) {
    return listed_shards_.contains(entry.first);
  };
  if (started_pass_count_ == 1 && std::ranges::all_of(listings_, is_repetition)) listings_.clear();
  if (listings_.empty() && started_pass_count_ < pass_count)
    start_pass(started_pass_count_ == 0 ? now : now + pass_interval);
  if (listings_.empty()) {
    is_finished_ = true;
    proto::Record record;
    record.mutable_finish_reconciliation();
    proposer_.propose(std::move(record));
    spdlog::info("the reconciliation after the forced recovery is complete");
  }
  Instant deadline = Instant::max();
  for (auto& [shard, listing] : listings_) {
    if (shard != get_own_shard() && !links_.request_link(shard)) continue;
    if (shard != get_own_shard() && now >= listing.send_time) {
      listing.send_time = now + query_interval;
      proto::ShardMessage message;
      *message.mutable_object_list_query() = listing.query;
      links_.send(shard, std::move(message));
    }
    deadline = std::min(deadline, std::max(listing.send_time, now));
  }
  return deadline;
}

// Shard 0 also lists its own objects, since one may have arrived with a lost claim.
void RecoveryReconciler::start_pass(Instant send_time) {
  if (++started_pass_count_ == 1 && get_own_shard() == directory_shard) {
    spdlog::warn(
        "after the forced recovery, new accounts and key claims wait until every shard has listed "
        "its keys");
  }
  const std::size_t shard_count = get_shard_count(*authority_.get_metadata().definition);
  for (ShardId shard{}; to_number(shard) < shard_count; shard = get_successor(shard)) {
    if (shard == get_own_shard() && shard != directory_shard) continue;
    start_listing(shard, send_time);
  }
}

void RecoveryReconciler::start_listing(ShardId shard, Instant send_time) {
  listings_[shard].query.set_request_number(++last_request_number_);
  listings_[shard].send_time = send_time;
}

// Without a loss, another shard has had a root only at lower epochs than its current one here, and
// an item at no higher tick. So neither a delayed answer nor that of a deposed leader discards the
// only copy.
void RecoveryReconciler::discard_duplicates(ShardId source, const proto::ObjectListAnswer& answer) {
  proto::Record record;
  proto::DiscardDuplicates& duplicates = *record.mutable_discard_duplicates();
  duplicates.set_other_shard(to_number(source));
  HashSet<ObjectId> discarded_roots;
  for (const proto::Fence& root : answer.roots()) {
    const Object* copy = authority_.get_store().find(ObjectId{root.object()});
    if (copy != nullptr && copy->is_root() && copy->epoch <= Epoch{root.epoch()}) {
      *duplicates.add_objects() = root;
      discarded_roots.insert(copy->id);
    }
    has_outdated_root_ |=
        authority_.locate_object(ObjectId{root.object()}).epoch > Epoch{root.epoch()};
  }
  // The later copy of an item may be in an outdated root, which may be on any page of the first
  // listing of `source`.
  const bool can_discard_items = listed_shards_.contains(source) && !has_outdated_root_;
  const std::vector<ObjectId>& accounts = authority_.get_metadata().recovery_accounts;
  for (const proto::ItemTick& item : answer.items()) {
    const Object* copy = authority_.get_store().find(ObjectId{item.item()});
    if (copy == nullptr) continue;
    // The contents of a discarded root have tick 0 in a recovery account, which keeps only those
    // that no other shard lists.
    const ObjectId root = authority_.get_store().get_root(*copy).id;
    if (discarded_roots.contains(root) ||
        (copy->tick == Tick{} && std::ranges::count(accounts, root) > 0)) {
      (*duplicates.add_items() = item).set_tick(1);
      continue;
    }
    if (!can_discard_items || copy->tick >= Tick{item.tick()}) continue;
    // The other copy may lack some of these units or this money.
    if (copy->data->quantity() > 1 || copy->data->balance() != 0) continue;
    // With this tick, the record keeps a copy that has changed since the proposal.
    (*duplicates.add_items() = item).set_tick(to_number(get_successor(copy->tick)));
  }
  if (duplicates.objects().empty() && duplicates.items().empty()) return;
  spdlog::warn(
      "discarding {} roots and {} items of which shard {} has later copies after a forced recovery",
      duplicates.objects_size(), duplicates.items_size(), to_number(source));
  proposer_.propose(std::move(record));
}

void RecoveryReconciler::restore_references(ShardId source, const proto::ObjectListAnswer& answer) {
  const TransferState& transfers = authority_.get_metadata().transfers;
  proto::Record record;
  proto::RestoreReferences& references = *record.mutable_restore_references();
  // The shard in a root's id reports it as deleted unless it has a tombstone.
  for (const proto::Fence& root : answer.roots()) {
    const ObjectId id{root.object()};
    if (get_object_shard(id) == get_own_shard() && transfers.tombstones.find(id) == nullptr)
      *references.add_roots() = root;
  }
  for (const proto::ClaimKey& key : answer.keys()) {
    if (!authority_.get_state().keys.has_key(ObjectId{key.object()})) *references.add_keys() = key;
  }
  for (const proto::KeyClaimNotice& claim : answer.claims()) {
    if (!transfers.open_key_claims.contains(claim.claim())) *references.add_claims() = claim;
  }
  if (references.ByteSizeLong() == 0) return;
  references.set_shard(to_number(source));
  proposer_.propose(std::move(record));
}

ShardId RecoveryReconciler::get_own_shard() const {
  return ShardId{authority_.get_metadata().definition->shard()};
}

}  // namespace nimbara::shard
