#include "authority/state/transfer_state.h"

#include <algorithm>
#include <array>

#include "authority/editor/initial_world.h"
#include "objects/rejection.h"
#include "protocol/codec/districts.h"

namespace nimbara {
namespace {

// Returns `store` with `objects`, in which each holder must precede its contents.
ObjectStore load_objects(const google::protobuf::RepeatedPtrField<proto::Object>& objects,
                         ObjectStore store = {}) {
  for (const proto::Object& object : objects) {
    if (object.id() == 0 || store.find(ObjectId{object.id()}) != nullptr ||
        (object.holder() != 0 && store.find(ObjectId{object.holder()}) == nullptr)) {
      throw_rejection(proto::VERDICT_MALFORMED,
                      "object {} in transit has id 0, is listed twice, or precedes its holder",
                      object.id());
    }
    store.put(from_proto(object));
  }
  return store;
}

void load_outbox(const proto::ShardState& state, TransferState& transfers) {
  for (const proto::SealedGroup& group : state.sealed_groups()) {
    check_other_shard(state.definition(), group.destination_shard());
    check_sealed_group(group);
    transfers.sealed_groups[get_outbox_key(group)] = std::make_shared<proto::SealedGroup>(group);
  }
  for (const proto::ForwardedMessage& forwarded : state.forwarded_messages()) {
    check_forwarded_message(forwarded);
    const ShardId destination{forwarded.destination_shard()};
    const auto sequences = transfers.sequences.find(destination);
    if (sequences == transfers.sequences.end() ||
        forwarded.sequence() > sequences->second.last_forwarded()) {
      throw_rejection(proto::VERDICT_MALFORMED, "message sequence {} to shard {} was never issued",
                      forwarded.sequence(), forwarded.destination_shard());
    }
    transfers.forwarded_messages[{destination, forwarded.sequence()}] =
        std::make_shared<proto::ForwardedMessage>(forwarded);
  }
}

// Sets last_imported_group to `sequence`, or to the last later group that follows without a gap.
void advance_imported_groups(std::uint64_t sequence, proto::ShardSequences& entry) {
  auto& later_sequences = *entry.mutable_later_imported_groups();
  auto gap = later_sequences.begin();
  while (gap != later_sequences.end() && *gap <= sequence + 1)
    sequence = std::max(sequence, *gap++);
  later_sequences.erase(later_sequences.begin(), gap);
  entry.set_last_imported_group(sequence);
}

}  // namespace

const proto::ShardSequences& TransferState::get_sequences(ShardId shard) const {
  const auto entry = sequences.find(shard);
  return entry == sequences.end() ? proto::ShardSequences::default_instance() : entry->second;
}

std::uint64_t TransferState::get_last_imported_sequence(ShardId source) const {
  return get_sequences(source).last_imported();
}

proto::ShardSequences& TransferState::edit_sequences(ShardId shard) {
  proto::ShardSequences& entry = sequences[shard];
  entry.set_shard(to_number(shard));
  return entry;
}

bool TransferState::has_imported_group(ShardId source, std::uint64_t sequence) const {
  const auto entry = sequences.find(source);
  return entry != sequences.end() &&
         (sequence <= entry->second.last_imported_group() ||
          std::ranges::binary_search(entry->second.later_imported_groups(), sequence));
}

void TransferState::record_import(ShardId source, const proto::SealedGroup& group) {
  if (group.sequence() == 0) return;
  proto::ShardSequences& entry = edit_sequences(source);
  auto& later_sequences = *entry.mutable_later_imported_groups();
  later_sequences.Add(group.sequence());
  std::inplace_merge(later_sequences.begin(), later_sequences.end() - 1, later_sequences.end());
  advance_imported_groups(entry.last_imported_group(), entry);

  for (const proto::Object& object : group.objects()) {
    if (object.holder() != 0) continue;
    const ObjectId id{object.id()};
    const Tombstone* earlier = tombstones.find(id);
    Tombstone tombstone = earlier != nullptr
                              ? *earlier
                              : Tombstone{.epoch = Epoch{object.epoch()}, .is_removable = true};
    std::vector<ShardId>& shards = tombstone.source_shards;
    if (std::ranges::binary_search(shards, source)) continue;
    shards.insert(std::ranges::lower_bound(shards, source), source);
    tombstones.put(id, std::move(tombstone));
  }
}

void TransferState::skip_groups(ShardId source, std::uint64_t sequence) {
  if (sequence == 0) return;
  proto::ShardSequences& entry = edit_sequences(source);
  advance_imported_groups(std::max(sequence, entry.last_imported_group()), entry);
}

std::set<ShardId> TransferState::retire_tombstone(ObjectId id) {
  const Tombstone* tombstone = tombstones.find(id);
  if (tombstone == nullptr) return {};
  std::set<ShardId> shards(tombstone->source_shards.begin(), tombstone->source_shards.end());
  if (!tombstone->is_removable) {
    tombstones.put(id, {tombstone->epoch});
    return shards;
  }
  tombstones.erase(id);
  // Messages for the object now go to the shard in its id. The notice precedes them in the outbox,
  // so that shard never sends them back.
  shards.insert(get_object_shard(id));
  return shards;
}

SealedGroupKey get_outbox_key(const proto::SealedGroup& group) {
  return {ShardId{group.destination_shard()}, ObjectId{group.objects(0).id()},
          Epoch{group.objects(0).epoch()}};
}

proto::Tombstone to_proto(ObjectId id, const Tombstone& tombstone) {
  proto::Tombstone message;
  message.set_object(to_number(id));
  message.set_epoch(to_number(tombstone.epoch));
  if (tombstone.destination) message.set_destination_shard(to_number(*tombstone.destination));
  return message;
}

void check_other_shard(const proto::WorldDefinition& definition, std::uint32_t shard) {
  if (shard == definition.shard() || definition.districts().empty() ||
      shard >= get_shard_count(definition)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "shard {} is this shard, or not one of the city's {} shards", shard,
                    get_shard_count(definition));
  }
}

void check_sealed_group(const proto::SealedGroup& group) {
  if (group.objects().empty()) throw_rejection(proto::VERDICT_MALFORMED, "a sealed group is empty");
  const ObjectStore store = load_objects(group.objects());
  check_references(store);
  const auto root_count = std::ranges::count(group.objects(), 0U, &proto::Object::holder);
  const ObjectId first_id{group.objects(0).id()};
  if (std::ssize(store.collect_group(store.get(first_id))) != root_count) {
    throw_rejection(proto::VERDICT_INCOMPLETE_GROUP,
                    "the sealed group of object {} is not one connected component",
                    to_number(first_id));
  }
}

void check_forwarded_message(const proto::ForwardedMessage& forwarded) {
  const std::array has_parts{forwarded.has_message(), forwarded.deleted_key_owner() != 0,
                             forwarded.deleted_object() != 0, forwarded.key_claim().object() != 0};
  if (std::ranges::count(has_parts, true) != 1 || forwarded.message().amount() < 0) {
    throw_rejection(proto::VERDICT_MALFORMED,
                    "forwarded message {} needs either one notice or a message whose "
                    "amount is not negative",
                    forwarded.sequence());
  }
  load_objects(forwarded.message().items(), load_objects(forwarded.message().loan().roots()));
}

TransferState load_transfer_state(const proto::ShardState& state) {
  TransferState transfers;
  for (const proto::ShardSequences& sequences : state.shard_sequences()) {
    check_other_shard(state.definition(), sequences.shard());
    transfers.sequences[ShardId{sequences.shard()}] = sequences;
  }
  for (const proto::Tombstone& message : state.tombstones()) {
    Tombstone tombstone{Epoch{message.epoch()}};
    if (message.has_destination_shard()) {
      check_other_shard(state.definition(), message.destination_shard());
      tombstone.destination = ShardId{message.destination_shard()};
    }
    tombstone.is_removable = message.is_removable();
    for (const std::uint32_t shard : message.source_shards()) {
      check_other_shard(state.definition(), shard);
      tombstone.source_shards.push_back(ShardId{shard});
    }
    transfers.tombstones.put(ObjectId{message.object()}, std::move(tombstone));
  }
  transfers.open_key_claims = {state.open_key_claims().begin(), state.open_key_claims().end()};
  transfers.contested_key_claims.assign(state.contested_key_claims().begin(),
                                        state.contested_key_claims().end());
  for (const proto::ClaimKey& claim : state.remote_keys()) {
    transfers.remote_keys.put(ObjectId{claim.object()}, claim.key());
  }
  transfers.is_fenced = state.is_fenced();
  transfers.surviving_index = LogIndex{state.surviving_index()};
  transfers.surviving_term = Term{state.surviving_term()};
  transfers.recovery_ids.assign(state.recovery_ids().begin(), state.recovery_ids().end());
  load_outbox(state, transfers);
  return transfers;
}

void store_transfer_state(const TransferState& transfers, proto::ShardState& state) {
  state.set_is_fenced(transfers.is_fenced);
  state.set_surviving_index(to_number(transfers.surviving_index));
  state.set_surviving_term(to_number(transfers.surviving_term));
  state.mutable_recovery_ids()->Assign(transfers.recovery_ids.begin(),
                                       transfers.recovery_ids.end());
  for (const auto& [key, group] : transfers.sealed_groups) *state.add_sealed_groups() = *group;
  for (const auto& [key, forwarded] : transfers.forwarded_messages) {
    *state.add_forwarded_messages() = *forwarded;
  }
  for (const ObjectId id : transfers.tombstones.collect_sorted_ids()) {
    const Tombstone& tombstone = *transfers.tombstones.find(id);
    proto::Tombstone& message = *state.add_tombstones() = to_proto(id, tombstone);
    message.set_is_removable(tombstone.is_removable);
    for (const ShardId shard : tombstone.source_shards) message.add_source_shards(to_number(shard));
  }
  for (const std::uint64_t claim : transfers.open_key_claims) state.add_open_key_claims(claim);
  for (const proto::KeyClaimNotice& claim : transfers.contested_key_claims)
    *state.add_contested_key_claims() = claim;
  for (const auto& [shard, sequences] : transfers.sequences) {
    *state.add_shard_sequences() = sequences;
  }
  for (const ObjectId id : transfers.remote_keys.collect_sorted_ids()) {
    proto::ClaimKey& claim = *state.add_remote_keys();
    claim.set_key(*transfers.remote_keys.find(id));
    claim.set_object(to_number(id));
  }
}

}  // namespace nimbara
