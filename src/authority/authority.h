// The replicated state machine of a shard: objects, grants, sessions and messages.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "authority/object_store.h"
#include "authority/store_editor.h"
#include "authority/transfer_state.h"
#include "protocol/record.pb.h"
#include "protocol/rules_version.h"

namespace nimbara {

// 146 years: half the range of a clock in nanoseconds.
inline constexpr std::int64_t max_world_time_us = (std::int64_t{1} << 62) / 1000;

// What decides the feed topics of an object.
struct Placement {
  std::uint8_t layers = 0;  // 0 if hidden or without a pose.
  Cell fine_cell;
  ObjectId holder{};
};

[[nodiscard]] inline Placement get_placement(const Object& object) {
  return {object.has_pose ? object.layers : std::uint8_t{0}, get_cell(object.pose, fine_cell_shift),
          object.holder};
}

struct ApplyResult {
  struct Change {
    ObjectId id{};                    // No longer in the store if it was deleted or sent.
    std::optional<Placement> before;  // Absent for a new object.
    bool is_movement_only = false;    // Its row in the slice of before->fine_cell is the change.
  };

  proto::Verdict verdict = proto::VERDICT_ACCEPTED;
  std::string rejection_detail;
  std::optional<int> rejected_transaction_index;  // As Rejection::transaction_index.
  // Each changed object once, except those that only moved within one fine cell and have no layer
  // but LAYER_FINE. Empty for CreateWorld. A grant is not a change.
  std::vector<Change> changes;
  std::vector<ObjectId> granted_roots;            // Whole groups; the store has their new grants.
  std::vector<MessageId> deliverable_messages;    // Sent or returned by this record.
  std::vector<MessageId> undeliverable_messages;  // They wait for a RecoverMessages record.
  // The roots that this record sealed for another shard. `changes` lists them and their contents
  // like deleted objects, and lists imported objects like created ones.
  std::vector<proto::Tombstone> departures;
  std::vector<SealedGroupKey> sealed_groups;  // With forwarded_messages, the new outbox entries.
  std::vector<ForwardedMessageKey> forwarded_messages;
  SessionId opened_session{};  // Also for a duplicate OpenSession.
  SessionId closed_session{};
  bool has_map_changed = false;
  bool has_definition_changed = false;
  std::size_t state_change_count = 0;
};

// Everything in a shard's state but the object store.
struct ShardMetadata {
  LogIndex index{};
  std::uint32_t rules_version = 1;
  std::shared_ptr<const proto::WorldDefinition> definition;  // Null before CreateWorld.
  std::int64_t world_time_us = 0;
  SessionId last_session{};
  std::uint32_t last_counter = 0;
  // Open sessions, and closed ones that await a takeover with a successor.
  std::map<SessionId, proto::Session> sessions;
  proto::PartitionMap map;
  // CreateWorld or the loaded checkpoint had dormant_groups, so every replica can read them.
  bool has_packed_origin = false;
  std::set<std::string> revoked_credentials;
  std::map<std::string, LogIndex> cursors;  // By reader; see proto::LogCursor.
  TransferState transfers;
  std::vector<ObjectId> recovery_accounts;  // Oldest first; see proto::RecoverMessages.
};

// A copy of the state that another thread may read.
struct AuthoritySnapshot {
  ShardMetadata metadata;
  std::vector<Object> objects;
  std::vector<std::shared_ptr<const proto::Message>> messages;  // Ascending by id.
  PackedGroupList dormant_groups;

  // Lists every object in `objects`. Equal states give equal messages.
  [[nodiscard]] proto::ShardState to_proto() const;
  // The form of a checkpoint, which has dormant_groups if its rules version allows.
  [[nodiscard]] proto::ShardState to_packed_proto() const;
  void add_dormant_groups(proto::ShardState& state) const;
};

// Moves the objects of state.dormant_groups to state.objects. Throws Rejection.
void unpack_dormant_groups(proto::ShardState& state,
                           const HashSet<std::string>& groups_to_keep_packed = {});

// Called before each operation of a batch is checked and applied. The batch may yet be rejected.
using OperationObserver =
    std::function<void(const proto::Transaction&, const proto::Operation&, const ObjectStore&)>;

// Where to look for an object next.
struct ObjectLocation {
  std::optional<ShardId> shard;  // Absent if the object is deleted or never existed.
  Epoch epoch{};                 // Of the object or its tombstone; 0 if the shard is the id's.
};

class Authority {
 public:
  Authority() = default;
  // Throws std::runtime_error if `state` is inconsistent or needs newer rules.
  explicit Authority(const proto::ShardState& state);

  // Deterministic. A rejected record changes only the index and the world time, and closes the
  // session of a SessionRecord. Throws std::runtime_error if the record activates newer rules.
  ApplyResult apply(LogIndex index, const proto::Record& record);
  // Advances over an entry of Raft itself.
  void skip_entry(LogIndex index) { metadata_.index = index; }
  void set_operation_observer(OperationObserver observer) { observer_ = std::move(observer); }

  [[nodiscard]] const ShardMetadata& get_metadata() const { return metadata_; }
  [[nodiscard]] const ObjectStore& get_store() const { return store_; }
  [[nodiscard]] const proto::Session* find_open_session(SessionId id) const;
  // Returns 0 if no object has the key.
  [[nodiscard]] ObjectId find_key_owner(const std::string& key) const;
  [[nodiscard]] ObjectLocation locate_object(ObjectId id) const;
  // Returns the district at the anchor of the root's group, unless it is this shard's.
  [[nodiscard]] std::optional<ShardId> find_foreign_district(const Object& root) const;
  [[nodiscard]] AuthoritySnapshot take_snapshot() const;

 private:
  // What a movement row overwrites; its other changes are additions.
  struct MovementUndo {
    Tick tick{};
    std::uint16_t heading = 0;
  };
  using Partition = proto::PartitionMap::Partition;
  using HandoffGroups = std::vector<std::vector<ObjectId>>;

  // These throw Rejection before they change anything; apply catches it.
  void dispatch(const proto::Record& record, ApplyResult& result);
  void create_world(const proto::CreateWorld& world);
  void open_session(const proto::OpenSession& open, ApplyResult& result);
  void claim_key(const proto::ClaimKey& claim, ApplyResult& result);
  Object& register_character(ApplyResult& result);
  void index_key(const std::string& key, ObjectId id);
  void release_key(ObjectId id);
  void apply_session_record(const proto::SessionRecord& record, ApplyResult& result);

  // authority_batch.cpp
  void apply_batch(proto::Session& session, const proto::Batch& batch, ApplyResult& result);
  [[nodiscard]] std::vector<HandoffGroups> check_seals(SessionId session,
                                                       const proto::Batch& batch) const;
  void decode_slices(const proto::Batch& batch);
  void move_objects(const proto::Batch& batch, const Writer& writer, const StoreEditor& editor,
                    ApplyResult& result);
  void undo_movement();
  void commit_transactions(const StoreEditor& editor, Tick tick, ApplyResult& result);

  // authority_definition.cpp
  void change_definition(const proto::ChangeDefinition& change, ApplyResult& result);
  void list_genesis_session();

  // authority_dormant.cpp
  // Returns the highest id. After a Rejection, some of the groups are in the store.
  ObjectId load_packed_groups(const google::protobuf::RepeatedPtrField<std::string>& packed_groups);
  void pack_dormant_groups(const ApplyResult& result);

  // authority_grants.cpp
  // Returns the members of each group. `named_ids` collects those of the whole record.
  [[nodiscard]] HandoffGroups check_handoff(SessionId session, const proto::Handoff& handoff,
                                            HashSet<ObjectId>& named_ids) const;
  void move_groups(SessionId session, const proto::Handoff& handoff, const HandoffGroups& groups,
                   ApplyResult& result);
  void apply_handoff(SessionId session, const proto::Handoff& handoff, ApplyResult& result);
  void apply_takeover(const proto::Takeover& takeover, ApplyResult& result);
  void wake_group(ObjectId id, ApplyResult& result);
  void install_map(const proto::PartitionMap& map, SessionId excluded_session, ApplyResult& result);
  [[nodiscard]] const Partition* find_home_partition(ObjectId member) const;
  void grant_group(std::span<const ObjectId> members, SessionId session, PartitionId partition,
                   ApplyResult& result);
  [[nodiscard]] const Partition* find_destination(PartitionId requested, ObjectId member) const;
  void assign_root(ObjectId id, SessionId session, PartitionId partition, ApplyResult& result);

  // authority_messages.cpp
  void insert_message(const proto::Message& message);
  void commit_messages(const StoreEditor& editor, ApplyResult& result);
  void forward_messages_of_departures(ApplyResult& result);
  // Announces, forwards or returns a message of the store.
  void route_message(MessageId id, ApplyResult& result);
  void recover_messages(const proto::RecoverMessages& recovery, ApplyResult& result);
  void open_recovery_account(const proto::ObjectData& data, ApplyResult& result);

  // authority_keys.cpp
  void commit_key_claims(const StoreEditor& editor, ApplyResult& result);
  void apply_claim_notice(const proto::KeyClaimNotice& notice);

  // authority_transfers.cpp
  void seal_group(std::span<const ObjectId> members, ShardId destination, PartitionId partition,
                  std::uint64_t covered_slot, ApplyResult& result);
  void append_to_outbox(ShardId destination, proto::ForwardedMessage forwarded,
                        ApplyResult& result);
  void record_deletion(ObjectId id, const std::optional<Object>& before, bool is_claiming_key,
                       ApplyResult& result);
  void record_departure(const Object& root, ShardId destination, ApplyResult& result);
  // Skips this shard.
  void send_deletion_notices(ObjectId id, const std::set<ShardId>& shards, ApplyResult& result);
  void export_key(ObjectId id);
  [[nodiscard]] bool has_key_directory() const;
  void claim_remote_key(const proto::ClaimKey& claim);
  void apply_import(const proto::Import& import, ApplyResult& result);
  [[nodiscard]] std::vector<const proto::SealedGroup*> select_new_groups(
      const proto::Import& import) const;
  void import_group(const proto::SealedGroup& group, ApplyResult& result);
  void import_message(ShardId source, const proto::ForwardedMessage& forwarded,
                      ApplyResult& result);
  void apply_release(const proto::Release& release);

  ShardMetadata metadata_;
  ObjectStore store_;
  HashMap<std::string, ObjectId> key_owners_;
  HashMap<ObjectId, std::string> keys_;

  OperationObserver observer_;

  // Buffers that each batch reuses.
  std::vector<MovementRow> rows_;
  std::vector<std::size_t> slice_ends_;  // Positions in rows_.
  std::vector<ObjectIndex> row_indexes_;
  boost::dynamic_bitset<> touched_marks_;        // By ObjectIndex: changed by a transaction.
  std::vector<MovementUndo> movement_undo_log_;  // One element per applied row.

  std::vector<ApplyResult::Change> planted_last_changes_;  // See core/planted_bugs.h.
};

}  // namespace nimbara
