// The city as the checker's replay has it, which the checkers of the invariants share. It has every
// shard, so an object is in at most one.
#pragma once

#include <set>
#include <span>

#include "protocol/codec/motion_state.h"
#include "protocol/peer.pb.h"
#include "tools/checker/evidence/decoded_record.h"
#include "tools/checker/evidence/findings.h"
#include "tools/checker/evidence/timeline.h"
#include "tools/checker/replay/movement_limits.h"
#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {

using MapPartition = proto::PartitionMap::Partition;

inline constexpr ShardId in_transit{UINT32_MAX};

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
  bool is_on_level = false;  // It is a character or a player vehicle there, and has no parent.
  InstanceId instance{};
  float max_step_squared = 0;
  ShardId shard{};  // in_transit from a seal until the import.
  MotionState motion_state;
  std::shared_ptr<const proto::Posture> posture;  // Null if it is zero.
  // On a level: by how many quanta its steps up to excess_slot are ahead of its speed limit.
  float excess_distance = 0;
  std::uint32_t excess_slot = 0;
  BatchNumber excess_batch = 0;  // That of the step in excess_slot.
};

struct TouchedObject {
  ObjectNumber number = 0;
  ReplayedObject before;
};

// A root whose copy from a loan replaces it during the current transaction.
struct BorrowedRoot {
  ReplayedObject lent_object;
  SavedDetails details;  // The details of the copy.
  bool was_fenced = false;
};

// A group that a record must grant. An absent `destination` is not checked.
struct ExpectedGrant {
  std::vector<ObjectNumber> members;  // The anchor first.
  std::optional<MapPartition> destination;
  GrantCause cause = GrantCause::failover;
  bool is_import = false;
  bool has_audited_seal = false;  // For an import.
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
  Rectangle area{INT32_MIN, INT32_MIN, INT32_MAX, INT32_MAX};  // The area of its district.
  proto::Content content;
  bool has_action_hooks = false;  // A script may refuse or extend the built-in actions.
  std::map<SessionId, proto::Session> open_sessions;  // By the id of the timeline.
  std::map<std::uint64_t, proto::Message> messages;
  proto::PartitionMap map;
  HashMap<PartitionId, Instant> area_change_times;
  std::uint32_t last_session = to_number(genesis_session);
  std::uint32_t last_counter = 0;
  std::uint64_t session_record_term = 0;  // The term of the latest one.
  std::uint64_t last_record_index = 0;    // Apart from those of a fence, which replace lost ones.
  bool is_fenced = false;
  std::map<ShardId, std::vector<std::uint64_t>> recovery_ids;  // Also its own.
  std::uint64_t last_record_term = 0;                          // Of last_record_index.
  std::map<ShardId, std::uint64_t> observed_indexes;
  std::map<ShardId, std::uint64_t> observed_terms;
  std::map<ShardId, std::uint64_t> fence_terms;
  struct TermEnd {
    std::uint64_t next_index = UINT64_MAX;  // The index of the first record of a later term.
    std::int64_t world_time_us = 0;         // The time of its last record.
  };
  std::map<std::uint64_t, TermEnd> term_ends;  // By term.
  std::uint64_t checkpoint_index = 0;
  const proto::Status* final_read = nullptr;  // Until it has been compared.
  std::map<OutboxKey, OutboxGroup> sealed_groups;
  std::map<std::pair<ShardId, std::uint64_t>, proto::ForwardedMessage> forwarded_messages;
  std::map<ObjectId, proto::Tombstone> tombstones;
  std::map<ObjectId, std::string> remote_keys;
  std::map<std::string, std::string> world_field_values;  // By name.
  struct PlayerSlot {
    std::uint64_t ticket = 0;
    bool is_used = false;  // By a login in this shard.
  };
  std::map<std::uint64_t, PlayerSlot> player_slots;  // By character.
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

struct ReplayState {
  // The parameters are those of Replay.
  ReplayState(const proto::CreateWorld& expected_world, std::span<const proto::Status> final_reads,
              std::optional<ShardId> audited_shard, bool uses_scripted_trades,
              bool has_common_clock, Findings& findings);

  // Of a shard that is not audited, the replay has no movement, so its objects' positions, ticks
  // and move sequences are outdated. The rest of its state is exact.
  [[nodiscard]] bool is_audited(ShardId id) const { return !audited_shard || *audited_shard == id; }
  [[nodiscard]] bool is_audited() const { return is_audited(shard->id); }

  // Leaves the violations of a shard that is not audited to the replay that audits it.
  template <typename... Arguments>
  void report(std::initializer_list<Promise> promises, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) const {
    if (!is_audited()) return;
    findings.add_violation(promises, "{}: {}", describe_position(),
                           fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Returns no_object unless the current shard has the object.
  [[nodiscard]] ObjectNumber find_present_object(std::uint64_t id) const;
  [[nodiscard]] bool is_in_shard(const ReplayedObject& object) const {
    return object.shard == shard->id && object.details->is_present;
  }
  // Converts a session or a partition of the current shard to the id of the timeline.
  template <typename Id>
  [[nodiscard]] Id to_city_id(std::uint32_t number) const {
    return Id{number == 0 ? 0 : number + to_number(shard->id) * shard_id_stride};
  }
  [[nodiscard]] ObjectId get_id(ObjectNumber number) const { return timeline.objects[number].id; }
  [[nodiscard]] std::string describe_position() const;
  [[nodiscard]] proto::Object describe_object(ObjectNumber number) const;
  [[nodiscard]] std::vector<ObjectNumber> collect_group(ObjectNumber member) const;
  [[nodiscard]] bool is_other_shard(std::uint32_t number) const;
  [[nodiscard]] SnapshotLookup make_snapshot_lookup() const;
  [[nodiscard]] std::int64_t get_slot_time_us(std::uint64_t slot) const;
  [[nodiscard]] float get_max_step_squared(double speed_mps) const;

  ObjectNumber declare_object(ObjectId id);
  void append_to_outbox(ShardId destination, proto::ForwardedMessage forwarded);
  void record_remote_key(ObjectId id, const std::string& key);
  void close_session(SessionId id);

  const proto::CreateWorld& expected_world;
  std::optional<ShardId> audited_shard;
  bool has_common_clock;
  Findings& findings;
  Timeline timeline;
  HugePageVector<ReplayedObject> objects;  // Indexed by ObjectNumber.
  std::vector<ReplayedShard> shards;
  DoorIndex doors;
  MovementLimits movement_limits;

  // The current entry.
  ReplayedShard* shard = nullptr;
  std::uint64_t index = 0;
  const DecodedRecord* decoded_record = nullptr;
  std::vector<ObjectId> sealed_roots;
  std::set<ObjectId> removed_roots;  // Deleted or sealed since MessageChecker::route_messages.
  Instant time;
  std::int64_t world_time_us = 0;
  // How many slots a partition has stepped again from each batch on, because a new leader had set
  // the world clock back.
  HashMap<PartitionId, std::map<BatchNumber, std::uint32_t>> repeated_slot_counts;

  // The current batch.
  BatchNumber batch_number = 0;
  std::uint64_t slot = 0;
  std::uint64_t previous_slot = 0;       // The slot of its partition's previous batch.
  BatchNumber previous_step = no_batch;  // The one whose next_step it is.
  HashSet<ObjectNumber> fenced_objects;
  std::vector<TouchedObject> touched_objects;
  HashSet<ObjectNumber> teleported_objects;

  // The current transaction.
  proto::Action action;  // Empty unless it is a successful action.
  bool may_teleport = false;
  std::map<ObjectNumber, BorrowedRoot> borrowed_roots;
};

// Converts a session or a partition of the timeline to its number in its shard.
template <typename Id>
[[nodiscard]] std::uint32_t to_shard_number(Id id) {
  return to_number(id) % shard_id_stride;
}
// Returns nullptr if `map` lacks the partition `id`.
[[nodiscard]] const MapPartition* find_in_map(const proto::PartitionMap& map, std::uint32_t id);
// Sets the fields that movement rows change, apart from the tick.
void read_movement(const proto::Object& message, ReplayedObject& object);
// Swaps the sender and the target.
void return_message(proto::Message& message);
// Refreshes the fields of `details` that are decoded from its data.
void decode_state_sections(SavedDetails& details);

}  // namespace nimbara::bench
