// The checker's own state machine. It applies what the log accepted, and reports each accepted
// record that its rules reject. It has every shard of the city, so an object is in at most one.
#pragma once

#include <set>
#include <span>

#include "protocol/codec/motion_state.h"
#include "protocol/peer.pb.h"
#include "tools/checker/evidence/decoded_record.h"
#include "tools/checker/evidence/findings.h"
#include "tools/checker/evidence/timeline.h"
#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {

class Replay {
 public:
  // final_reads[N], if present, is compared with the state of shard N at its index.
  // With `has_common_clock`, the timestamps of different shards are comparable.
  Replay(const proto::CreateWorld& expected_world, std::span<const proto::Status> final_reads,
         bool uses_scripted_trades, bool has_common_clock, Findings& findings);

  // They never change, so any thread may read them.
  [[nodiscard]] std::span<const InitialObject> get_initial_objects() const {
    return timeline_.initial_objects;
  }
  // Returns false for an import whose seal, or a release whose import, has not been applied.
  [[nodiscard]] bool has_applied_causes(ShardId shard, const proto::DumpEntry& entry) const;
  // `time` is the record's timestamp on the harness's clock.
  void apply_entry(ShardId shard, const proto::DumpEntry& entry,
                   const DecodedRecord& decoded_record, Instant time);
  [[nodiscard]] Timeline take_timeline() &&;

 private:
  using Operation = proto::Operation;
  using Partition = proto::PartitionMap::Partition;

  static constexpr ShardId in_transit{UINT32_MAX};

  // Its session and partition have the ids of the timeline.
  struct ReplayedObject {
    Epoch epoch{};
    Tick tick{};
    SessionId session{};
    PartitionId partition{};
    Vector3 position;
    Vector3 velocity;
    BatchNumber touch_batch = no_batch;  // `details` is a private copy during this batch.
    BatchNumber move_batch = no_batch;
    std::uint64_t last_move_sequence = 0;
    SavedDetails* details = nullptr;
    std::uint64_t grant_index = 0;
    // The last VersionRun, while a step may extend it. close_run stores its end.
    VelocityBlock* run_velocities = nullptr;
    BatchNumber run_last_batch = no_batch;
    std::uint16_t run_version_count = 0;  // 0 if the run is closed.
    std::uint16_t heading = 0;
    // Cached from `details`, so that a movement row does not read it.
    bool can_move = false;
    bool has_links = false;
    bool is_door = false;
    InstanceId instance{};
    float max_step_squared = 0;
    ShardId shard{};  // in_transit from a seal until the import.
    MotionState motion_state;
    std::shared_ptr<const proto::Posture> posture;  // Null if it is zero.
  };

  struct TouchedObject {
    ObjectNumber number = 0;
    ReplayedObject before;
  };

  // A root whose copy from a loan replaces it during the current transaction.
  struct BorrowedRoot {
    ReplayedObject lent_object;
    SavedDetails details;  // Of the copy.
    bool was_fenced = false;
  };

  // A group that a record must grant. An absent `destination` is not checked.
  struct ExpectedGrant {
    std::vector<ObjectNumber> members;  // The anchor first.
    std::optional<Partition> destination;
    GrantCause cause = GrantCause::failover;
    bool is_import = false;
  };

  struct OutboxGroup {
    proto::SealedGroup group;
    ExpectedGrant grant;            // Without a destination.
    std::size_t transit_index = 0;  // Into Timeline::group_transits.
    bool is_imported = false;
  };
  using OutboxKey = std::tuple<ShardId, ObjectId, Epoch>;  // With the group's first object.

  struct GroupSequences {
    std::uint64_t last_sealed = 0;
    std::uint64_t last_imported = 0;  // Without a gap.
    std::set<std::uint64_t> later_imported;
  };

  // The state of one shard, apart from its objects.
  struct ReplayedShard {
    ShardId id{};
    bool is_created = false;
    std::uint32_t rules_version = 1;
    proto::WorldDefinition definition;
    Rectangle area{INT32_MIN, INT32_MIN, INT32_MAX, INT32_MAX};  // Of its district.
    proto::Content content;
    bool has_action_hooks = false;  // A script may refuse or extend the built-in actions.
    std::map<SessionId, proto::Session> open_sessions;  // By the id of the timeline.
    std::map<std::uint64_t, proto::Message> messages;
    proto::PartitionMap map;
    HashMap<PartitionId, Instant> area_change_times;
    std::uint32_t last_session = to_number(genesis_session);
    std::uint32_t last_counter = 0;
    std::uint64_t session_record_term = 0;  // Of the latest.
    std::uint64_t last_record_index = 0;    // Apart from those of a fence, which replace lost ones.
    bool is_fenced = false;
    std::map<ShardId, std::vector<std::uint64_t>> recovery_ids;  // Also its own.
    std::map<ShardId, std::uint64_t> observed_indexes;
    struct TermEnd {
      std::uint64_t next_index = UINT64_MAX;  // Of the first record of a later term.
      std::int64_t world_time_us = 0;         // Of its last record.
    };
    std::map<std::uint64_t, TermEnd> term_ends;  // By term.
    std::uint64_t checkpoint_index = 0;
    const proto::Status* final_read = nullptr;  // Until it has been compared.
    std::map<OutboxKey, OutboxGroup> sealed_groups;
    std::map<std::pair<ShardId, std::uint64_t>, proto::ForwardedMessage> forwarded_messages;
    std::map<ObjectId, proto::Tombstone> tombstones;
    std::map<ObjectId, std::string> remote_keys;
    std::set<std::uint64_t> open_key_claims;
    std::vector<proto::KeyClaimNotice> contested_key_claims;
    std::vector<std::uint64_t> recovery_accounts;
    // The ids and targets of the messages that only a RecoverMessages record may route.
    std::set<std::pair<std::uint64_t, std::uint64_t>> deferred_messages;
    // By the other shard.
    std::vector<std::uint64_t> last_forwarded_sequences;
    std::vector<std::uint64_t> last_imported_sequences;
    std::map<ShardId, GroupSequences> group_sequences;
  };

  // Thrown by an operation that can't be applied.
  struct InvalidOperation {
    Promise promise;
    std::string reason;
  };

  template <typename... Arguments>
  void report(std::initializer_list<Promise> promises, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    findings_.add_violation(promises, "{}: {}", describe_position(),
                            fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // replay.cpp
  [[nodiscard]] std::string describe_position() const;
  void apply_record(const proto::DumpEntry& entry);
  void apply_rejection(const proto::DumpEntry& entry);
  void create_world(const proto::CreateWorld& world);
  void change_definition(const proto::DumpEntry& entry);
  void install_definition(const proto::WorldDefinition& definition);
  void load_initial_objects(const google::protobuf::RepeatedPtrField<proto::Object>& objects);
  void open_session(const proto::OpenSession& open);
  void close_session(SessionId id);
  void claim_key(const proto::ClaimKey& claim);
  void apply_session_record(const proto::DumpEntry& entry);
  void declare_initial_objects();
  ObjectNumber declare_object(ObjectId id);
  ObjectNumber load_object(const proto::Object& message);
  void begin_batch(const proto::BatchHeader& header, SessionId session);
  void begin_log_batch();
  // Returns no_object unless the current shard has the object.
  [[nodiscard]] ObjectNumber find_present_object(std::uint64_t id) const;
  [[nodiscard]] bool is_in_shard(const ReplayedObject& object) const {
    return object.shard == shard_->id && object.details->is_present;
  }
  // Converts a session or a partition of the current shard to the id of the timeline, and back.
  template <typename Id>
  [[nodiscard]] Id to_city_id(std::uint32_t number) const {
    return Id{number == 0 ? 0 : number + to_number(shard_->id) * shard_id_stride};
  }
  template <typename Id>
  [[nodiscard]] static std::uint32_t to_shard_number(Id id) {
    return to_number(id) % shard_id_stride;
  }
  [[nodiscard]] ObjectId get_id(ObjectNumber number) const { return timeline_.objects[number].id; }
  [[nodiscard]] BatchNumber get_batch_number() const { return batch_number_; }

  // replay_grants.cpp
  void install_map(const proto::PartitionMap& map);
  void apply_handoff(const proto::DumpEntry& entry, const proto::Handoff& handoff);
  void apply_takeover(const proto::DumpEntry& entry);
  void apply_wake(const proto::DumpEntry& entry);
  void apply_grants(const proto::DumpEntry& entry, const std::vector<ExpectedGrant>& expected);
  void apply_grant(const proto::DumpEntry::Grant& grant, const ExpectedGrant* expected);
  void check_group_owners(const proto::DumpEntry& entry);
  [[nodiscard]] std::vector<ObjectNumber> collect_group(ObjectNumber member) const;
  [[nodiscard]] std::optional<Partition> find_partition_at(ObjectNumber anchor) const;
  [[nodiscard]] std::optional<Partition> resolve_destination(std::uint32_t requested,
                                                             ObjectNumber anchor) const;
  [[nodiscard]] GrantCause classify_handoff(const ExpectedGrant& grant) const;

  // replay_districts.cpp
  [[nodiscard]] bool is_other_shard(std::uint32_t number) const;
  [[nodiscard]] std::optional<ShardId> find_foreign_district(ObjectNumber anchor) const;
  [[nodiscard]] bool is_sealed(const proto::SealedGroup& group) const;
  void seal_group(ExpectedGrant grant, const proto::Handoff::Group& request,
                  std::uint64_t covered_slot);
  void seal_object(ObjectNumber number, proto::SealedGroup& group);
  void check_departures(const proto::DumpEntry& entry);
  void apply_import(const proto::DumpEntry& entry);
  std::optional<ExpectedGrant> import_group(ReplayedShard& source, const proto::SealedGroup& group,
                                            const proto::DumpEntry& entry);
  void skip_unissued_sequences(const ReplayedShard& source, const proto::Import& import);
  void import_message(const ReplayedShard& source, const proto::ForwardedMessage& forwarded);
  void apply_release(const proto::Release& release);
  void route_messages();
  // Without `may_forward`, a message for another shard waits for a RecoverMessages record.
  void route_message(proto::Message& message, bool may_forward,
                     std::optional<ShardId> target_shard = std::nullopt);
  [[nodiscard]] std::optional<ShardId> find_forwarding_shard(const proto::Message& message) const;
  void append_to_outbox(ShardId destination, proto::ForwardedMessage forwarded);
  void record_remote_key(ObjectId id, const std::string& key);
  void record_deletion(ObjectNumber number, bool is_claiming_key);
  void record_import(ShardId source, const proto::SealedGroup& group);
  // Returns the shards that get a deletion notice.
  std::set<ShardId> retire_tombstone(ObjectId id);
  void send_deletion_notices();
  void notify_shards(ObjectId deleted_id, const std::set<ShardId>& shards);

  // replay_keys.cpp
  void begin_key_claim(const Operation::BeginKeyClaim& begin);
  void finish_key_claim(const Operation::FinishKeyClaim& finish);
  void cancel_key_claims(std::uint64_t deleted_id);
  void send_claim_notice(std::uint64_t claim, std::uint64_t claimant, const std::string& key,
                         bool releases_key = false);
  void receive_claim_notice(const proto::KeyClaimNotice& notice);
  void fence_lost_records(const proto::FenceLostRecords& record);
  void fence_shard(const proto::FenceShard& record);
  void observe_shard(const proto::ObserveShard& record);
  [[nodiscard]] bool has_observed_record(const proto::ObserveShard& record) const;
  void check_fenced_record(const proto::Record& record);
  void decide_key_claims(const proto::DecideKeyClaims& record);
  struct KeyConflicts {
    ObjectId owner{};  // Of the claimed key.
    bool has_claimant_key = false;
  };
  [[nodiscard]] KeyConflicts find_key_conflicts(const proto::KeyClaimNotice& notice) const;

  // replay_loans.cpp
  void lend_group(const Operation::Lend& lend);
  void pack_lent_root(ObjectNumber number, proto::Message& message);
  void unpack_lent_items(const proto::Message& message);
  void open_loans(const proto::Transaction& transaction);
  void close_loans();
  void consume_loan(proto::Message& pending, bool is_refused);
  // Returns whether a borrower has deleted `root`, which stays present until the restore.
  [[nodiscard]] bool is_deleted_in_loan(ObjectId root) const;
  [[nodiscard]] bool is_restored_pose(ObjectNumber number, const proto::Pose& pose) const;
  void check_restored_poses();
  void attribute_pending_links(const proto::Transaction& transaction, Effects& effects) const;
  // Call it for each root that the current entry places or moves.
  void note_position(ObjectNumber number) {
    if (!shard_->area.contains(objects_[number].position)) outside_objects_.push_back(number);
  }
  void check_margin(ObjectNumber number, const ReplayedShard& shard);
  void check_margins();

  // replay_batch.cpp
  void apply_batch(const proto::Batch& batch, SessionId session);
  void check_grant(ObjectNumber number, SessionId session, Epoch epoch);
  void check_tick(ObjectNumber number);
  void apply_transaction(const proto::Transaction& transaction);
  [[nodiscard]] bool is_modelled(const proto::Transaction& transaction) const;
  void record_events(const proto::Batch& batch);
  [[nodiscard]] Ruling make_ruling(ObjectId actor, const proto::Action& action) const;
  void check_action(const proto::Transaction& transaction, const Effects& effects);
  void apply_slices();
  void prefetch_row_objects(std::size_t row_index) const;
  void check_and_apply_row(const DecodedRow& row, ObjectNumber number, const Cell& cell);
  void apply_row(const DecodedRow& row, ObjectNumber number);
  void start_runs();
  void check_speed(ObjectNumber number);
  void apply_postures(const proto::Batch& batch);
  void apply_motion_states(const proto::Batch& batch, SessionId session);
  void check_group_movement();
  [[nodiscard]] bool extend_run(ObjectNumber number, const DecodedRow& row);
  void append_run(ObjectNumber number, bool is_public_change);
  void close_run(ObjectNumber number);
  void finish_touched_objects();
  void finish_object(const TouchedObject& touched);
  void refresh_cached_fields(ReplayedObject& object) const;
  [[nodiscard]] std::int64_t get_slot_time_us(std::uint64_t slot) const;
  [[nodiscard]] float get_max_step_squared(double speed_mps) const;
  [[nodiscard]] SnapshotLookup make_snapshot_lookup() const;

  // replay_obstacles.cpp
  [[nodiscard]] Obstruction find_obstruction(ObjectId actor, ObjectId target) const;
  // Returns the step of `partition` that `step_count` others follow, or else its inherited step.
  [[nodiscard]] BatchNumber find_confirmed_step(PartitionId partition,
                                                std::size_t step_count) const;
  // Call it before the first map with `partition` replaces the current one.
  void inherit_confirmed_step(const Partition& partition);
  // Returns a lower bound of the node's world clock for the transactions of the current batch.
  [[nodiscard]] std::int64_t get_min_node_time_us() const;
  // Returns a step of `partition`, which is in another shard, that a node has seen if it reads that
  // shard's doors and has confirmed `known_batch`.
  [[nodiscard]] BatchNumber find_reported_step(PartitionId partition,
                                               BatchNumber known_batch) const;
  [[nodiscard]] Obstruction judge_door(const SightLine& line, ObjectNumber number) const;
  void check_climb(ObjectNumber number);

  // replay_operations.cpp
  void apply_operation(const Operation& operation);
  SavedDetails& copy_details(ObjectNumber number);
  SavedDetails& edit_object(std::uint64_t id);
  SavedDetails& touch_object(std::uint64_t id);
  void claim_id(std::uint64_t id);
  void create_object(const proto::Object& message);
  void delete_object(std::uint64_t id, bool is_claiming_key);
  void update_object(const Operation::Update& update);
  void update_pose(ObjectNumber number, const proto::Pose& pose);
  void add_amounts(std::uint64_t id, std::int64_t balance, std::int64_t quantity);
  void detach_item(std::uint64_t item, std::uint64_t source);
  void attach_item(std::uint64_t item, std::uint64_t destination);
  void set_link(const Operation::Link& link, bool is_linked);
  void send_message(const Operation::SendMessage& send);
  void pack_object(std::uint64_t id, proto::Message& message);
  void consume_message(const Operation::ConsumeMessage& consume);
  void record_result(const Operation::RecordResult& record);

  // replay_recovery.cpp
  [[nodiscard]] bool may_exceed_target_limit(const proto::Message& message) const;
  void defer_long_queues();
  void recover_messages(const proto::RecoverMessages& recovery);

  // replay_checkpoint.cpp
  void check_checkpoint(const proto::ShardState& checkpoint);
  void check_final_read(const proto::Status& status);
  [[nodiscard]] proto::Object describe_object(ObjectNumber number) const;
  [[nodiscard]] proto::ShardState describe_metadata() const;

  const proto::CreateWorld& expected_world_;
  bool has_common_clock_;
  Findings& findings_;
  Timeline timeline_;
  HugePageVector<ReplayedObject> objects_;  // Indexed by ObjectNumber.
  std::vector<ReplayedShard> shards_;
  std::uint64_t highest_slot_ = 0;
  std::uint64_t action_count_ = 0;
  OfferStates offer_states_;
  DoorIndex doors_;
  HashMap<PartitionId, std::uint64_t> partition_slots_;  // Of the latest batch.
  // The oldest confirmed step of the partitions that had its area at its creation.
  std::map<PartitionId, BatchNumber> inherited_steps_;

  // The current entry.
  ReplayedShard* shard_ = nullptr;
  std::uint64_t index_ = 0;
  const DecodedRecord* decoded_record_ = nullptr;
  std::vector<ObjectId> sealed_roots_;
  std::set<ObjectId> removed_roots_;           // Deleted or sealed since route_messages.
  std::vector<ObjectNumber> outside_objects_;  // Outside the district.
  Instant time_;
  std::int64_t world_time_us_ = 0;

  // The current batch.
  BatchNumber batch_number_ = 0;
  std::uint64_t slot_ = 0;
  std::uint64_t previous_slot_ = 0;       // Of its partition's previous batch.
  BatchNumber previous_step_ = no_batch;  // The one whose next_step it is.
  HashMap<PartitionId, std::vector<BatchNumber>> early_steps_;
  HashSet<ObjectNumber> fenced_objects_;
  std::vector<TouchedObject> touched_objects_;
  HashMap<ObjectNumber, std::set<ShardId>> notified_shards_;  // By deleted object.
  HashSet<ObjectNumber> teleported_objects_;
  std::vector<ObjectNumber> moved_group_members_;
  // The objects that use momentum in this batch, with their remaining steps of it before the batch.
  std::vector<std::pair<ObjectNumber, std::uint64_t>> momentum_users_;
  // The objects whose row starts a run, with its is_public_change.
  std::vector<std::pair<ObjectNumber, bool>> new_runs_;
  proto::Action action_;       // Of the current transaction, if that is a successful action.
  bool may_teleport_ = false;  // The current transaction.
  std::vector<proto::Message> open_loans_;
  std::map<ObjectNumber, BorrowedRoot> borrowed_roots_;
  // The destinations of the teleports in the loan that the current transaction restores.
  std::map<ObjectNumber, proto::Pose> restored_poses_;
};

// Swaps the sender and the target.
void return_message(proto::Message& message);
// Returns an empty string for equal values. An absent submessage equals an empty one.
[[nodiscard]] std::string describe_difference(const google::protobuf::Message& replayed,
                                              const google::protobuf::Message& saved);
// These sort the objects inside by id.
[[nodiscard]] proto::Message normalize_order(proto::Message message);
[[nodiscard]] proto::SealedGroup normalize_order(proto::SealedGroup group);
[[nodiscard]] proto::ForwardedMessage normalize_order(proto::ForwardedMessage forwarded);
// Refreshes the fields of `details` that are decoded from its data.
void decode_state_sections(SavedDetails& details);

}  // namespace nimbara::bench
