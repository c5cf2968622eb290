// What a shard remembers about the other shards: its outbox, tombstones and message sequences.
#pragma once

#include <compare>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "authority/state/shared_id_map.h"
#include "protocol/record.pb.h"

namespace nimbara {

// A group can leave, return and leave again before its first release, so the key has the epoch.
struct SealedGroupKey {
  ShardId destination{};
  ObjectId first_object{};
  Epoch epoch{};
  auto operator<=>(const SealedGroupKey&) const = default;
};

struct ForwardedMessageKey {
  ShardId destination{};
  std::uint64_t sequence = 0;
  auto operator<=>(const ForwardedMessageKey&) const = default;
};

struct Tombstone {
  Epoch epoch{};
  std::optional<ShardId> destination;  // Absent if the root was deleted.
  // False if the root entered or left this shard in a group without a sequence, whose repetition
  // only `epoch` refuses.
  bool is_removable = false;
  std::vector<ShardId> source_shards;  // Those whose tombstone may name this shard; ascending.
};

// Empty in a city with one shard.
struct TransferState {
  std::map<SealedGroupKey, std::shared_ptr<const proto::SealedGroup>> sealed_groups;
  std::map<ForwardedMessageKey, std::shared_ptr<const proto::ForwardedMessage>> forwarded_messages;
  // The epoch and the destination of a tombstone are outdated while the store has the root.
  SharedIdMap<Tombstone> tombstones;
  std::map<ShardId, proto::ShardSequences> sequences;
  SharedIdMap<std::string> remote_keys;     // ShardState.remote_keys.
  std::set<std::uint64_t> open_key_claims;  // ShardState.open_key_claims.
  std::vector<proto::KeyClaimNotice> contested_key_claims;
  // These four are as in ShardState.
  bool is_fenced = false;
  LogIndex surviving_index{};
  Term surviving_term{};
  std::vector<std::uint64_t> recovery_ids;

  [[nodiscard]] const proto::ShardSequences& get_sequences(ShardId shard) const;
  [[nodiscard]] std::uint64_t get_last_imported_sequence(ShardId source) const;
  // Creates the entry, which the caller must advance.
  [[nodiscard]] proto::ShardSequences& edit_sequences(ShardId shard);

  // `sequence` is a nonzero SealedGroup.sequence.
  [[nodiscard]] bool has_imported_group(ShardId source, std::uint64_t sequence) const;
  // Records the sequence of a new group, and `source` in the tombstones of its roots.
  void record_import(ShardId source, const proto::SealedGroup& group);
  // Counts every group up to `sequence` as imported.
  void skip_groups(ShardId source, std::uint64_t sequence);
  // Removes the tombstone of a deleted object, or clears its destination if it is not removable.
  // Returns the shards that must do the same, which may include this one.
  [[nodiscard]] std::set<ShardId> retire_tombstone(ObjectId id);
};

[[nodiscard]] SealedGroupKey get_outbox_key(const proto::SealedGroup& group);
[[nodiscard]] proto::Tombstone to_proto(ObjectId id, const Tombstone& tombstone);

// These throw Rejection.
void check_other_shard(const proto::WorldDefinition& definition, std::uint32_t shard);
void check_sealed_group(const proto::SealedGroup& group);
void check_forwarded_message(const proto::ForwardedMessage& forwarded);
[[nodiscard]] TransferState load_transfer_state(const proto::ShardState& state);

void store_transfer_state(const TransferState& transfers, proto::ShardState& state);

}  // namespace nimbara
