// Every saved version of every object, as the checker's replay produced it.
#pragma once

#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "core/containers.h"
#include "core/geometry.h"
#include "core/time.h"
#include "protocol/game.pb.h"
#include "protocol/record.pb.h"
#include "tools/checker/evidence/trade_ledger.h"
#include "tools/checker/evidence/velocity_block_pool.h"

namespace nimbara::level {
class CollisionMesh;
}  // namespace nimbara::level

namespace nimbara::bench {

using ObjectNumber = std::uint32_t;  // An index into Timeline::objects.
using BatchNumber = std::uint32_t;   // An index into Timeline::batches.
inline constexpr ObjectNumber no_object = std::numeric_limits<ObjectNumber>::max();
inline constexpr BatchNumber no_batch = std::numeric_limits<BatchNumber>::max();

[[nodiscard]] inline Rectangle read_rectangle(const proto::Rectangle& message) {
  return {message.min_x(), message.min_y(), message.max_x(), message.max_y()};
}

// Returns the first and the last instance that the partition covers.
[[nodiscard]] inline std::pair<InstanceId, InstanceId> read_instances(
    const proto::PartitionMap::Partition& partition) {
  return {InstanceId{partition.first_instance()},
          InstanceId{partition.has_last_instance() ? partition.last_instance() : UINT32_MAX}};
}

// Returns the template of a copy, whose geometry the copy has, and otherwise `instance`.
[[nodiscard]] inline InstanceId resolve_instance(const proto::WorldDefinition& definition,
                                                 InstanceId instance) {
  for (const proto::InstanceTemplate& entry : definition.instance_templates()) {
    if (entry.instance() == to_number(instance) >> 24U) return InstanceId{entry.instance()};
  }
  return instance;
}

[[nodiscard]] inline Vector3 read_vector(const proto::Vector3& message) {
  return {message.x(), message.y(), message.z()};
}

// The rows of a large batch are divided into at most this many lanes, which run concurrently.
inline constexpr std::size_t replay_lane_count = 16;

inline constexpr std::string_view broadcast_channel_name = "*";

// Each shard numbers its own sessions and partitions. A timeline adds the shard times this to both.
inline constexpr std::uint32_t shard_id_stride = 10'000'000;

[[nodiscard]] constexpr ShardId get_session_shard(SessionId session) {
  return ShardId{to_number(session) / shard_id_stride};
}

// Includes both ends.
struct Period {
  Instant start;
  Instant end;
  [[nodiscard]] bool contains(Instant time) const { return time >= start && time <= end; }
  [[nodiscard]] bool overlaps(const Period& other) const {
    return start <= other.end && other.start <= end;
  }
  [[nodiscard]] Duration get_duration() const { return end - start; }
};

// An accepted batch, or a record with which the log created objects (tick 0).
struct SavedBatch {
  Instant time;             // The leader's timestamp; never decreases.
  std::uint64_t index = 0;  // In the log of its shard.
  Tick tick{};
  // For a BATCH_STEP or a BATCH_EARLY_STEP, the partition's next batch of that type.
  BatchNumber next_step = no_batch;
  bool is_step = false;  // Any type but BATCH_ACTIONS.
  SessionId session{};
  PartitionId partition{};
  std::uint32_t state_change_count = 0;
  std::uint32_t movement_row_count = 0;
  // The size of its record and of the other records up to the next batch.
  std::uint64_t byte_count = 0;
  ShardId shard{};
};

// The part of an object's state that movement does not change.
struct SavedDetails {
  bool is_present = false;  // False before creation, after deletion and inside a message.
  bool has_pose = false;
  std::uint16_t placed_heading = 0;  // The heading of its latest pose apart from movement rows.
  std::uint32_t layers = 0;
  InstanceId instance{};
  ObjectId holder{};
  std::vector<ObjectId> held_ids;  // Ascending.
  // For a lent root: held_ids before the loan, which clients still see.
  std::vector<ObjectId> lent_ids;
  proto::ObjectData data;
  // Decoded from `data`.
  proto::PublicState public_state;
  std::uint32_t public_state_hash = 0;
  std::uint32_t route_speed_mm_per_s = 0;

  [[nodiscard]] bool is_visible() const { return is_present && has_pose && layers != 0; }
  [[nodiscard]] bool has_kind(proto::Kind kind) const {
    return data.kind() == static_cast<std::uint32_t>(kind);
  }
  [[nodiscard]] bool is_npc() const {
    return has_kind(proto::KIND_NPC_PEDESTRIAN) || has_kind(proto::KIND_NPC_VEHICLE);
  }
  [[nodiscard]] proto::ControllerState parse_controller_state() const;
  [[nodiscard]] proto::ServerState parse_server_state() const;
};

// One version, or versions in consecutive steps of one partition that only move the object.
struct VersionRun {
  BatchNumber first_batch = 0;
  BatchNumber last_batch = 0;
  Vector3 position;  // The position of the first version, as is `velocity`.
  Vector3 velocity;
  std::uint64_t last_move_sequence = 0;
  const SavedDetails* details = nullptr;
  const VelocityBlock* later_velocities = nullptr;  // Null for uniform motion.
  bool has_movement_row = false;
  bool is_public_change = false;  // An observer can tell it from the previous version.
  bool is_teleport = false;
};

enum class GrantCause : std::uint8_t {
  creation,
  failover,
  dormancy,     // To or from the dormant state.
  transaction,  // To a partition whose area does not contain the group.
  teleport,
  repartition,  // The source partition's area changed.
  boundary,
};

struct SavedGrant {
  Instant time;
  SessionId session{};
  GrantCause cause = GrantCause::creation;
  bool is_group_anchor = false;    // True for the anchor of a group with several members.
  bool has_audited_cause = false;  // The replay had the group's position when it chose `cause`.
};

// A group's stay at its source lasts until its import, and that at its destination starts at its
// seal: in between it depends on both shards.
struct ShardStay {
  ShardId shard{};
  Period period;
};

struct ObjectTimeline {
  ObjectId id{};
  std::vector<VersionRun> runs;  // The first one is in batch 0.
  std::vector<SavedGrant> grants;
  std::vector<ShardStay> stays;  // The stays of a root that was ever sealed.

  // Returns 0 for a dormant, held or absent object.
  [[nodiscard]] SessionId get_owner(Instant time) const;
  // Returns the shards that had the root or were receiving it during `period`. Some may repeat.
  [[nodiscard]] std::vector<ShardId> list_shards(const Period& period) const;
  // Returns the shards that a search for the root visits at `time`, starting with `first_shard`.
  [[nodiscard]] std::vector<ShardId> follow_tombstones(ShardId first_shard, Instant time) const;
  // Starts loading what closing the last run and appending another write.
  [[gnu::always_inline]] void prefetch_last_run() const {
    __builtin_prefetch(&runs.back());
    __builtin_prefetch(&runs.back() + 1);
  }
  // Returns whether grants[index] is a handoff between two different sessions.
  [[nodiscard]] bool is_planned_handoff(std::size_t index) const;
};

struct SavedAction {
  std::uint64_t sequence = 0;
  BatchNumber batch = 0;
  std::uint64_t order = 0;  // Among all saved actions.
  std::string arguments;
  std::uint32_t code = 0;
  ObjectId created_object{};
  bool has_refusal_cause = false;  // For `code`, in the state in which the action ran.
  std::vector<ObjectId> moved_items;
};

// An event that has an audience.
struct SavedEvent {
  ShardId shard{};
  BatchNumber batch = 0;
  std::uint32_t position = 0;  // Among all events of its record.
  std::uint32_t content_hash = 0;
  ObjectId actor{};
  std::uint64_t action_sequence = 0;  // 0 unless a player's action emitted it.
  proto::Event event;                 // Without the payload.
  // The roots that its batch has put into its area, and that are there during its transaction.
  std::vector<ObjectId> placed_ids;
  bool has_borrowed_receiver = false;  // Among placed_ids.
};

// A character's join or removal.
struct SavedMembershipChange {
  ShardId shard{};
  BatchNumber batch = 0;
  std::uint32_t position = 0;  // That of the first event of its record that follows it.
  bool is_member = false;
  std::vector<std::uint64_t> barrier_indexes;  // A log index for each shard, or 0.
};

struct MessageTransit {
  ObjectId sender{};
  ObjectId target{};
  Period period;
  std::vector<ShardStay> stays;  // As for a group: in an outbox it depends on both shards.
  bool is_loan = false;
  bool is_returned = false;
};

struct SavedSession {
  std::string node_name;
  Period period{{}, Instant::max()};
  bool has_failed = false;  // A takeover closed it for a disconnection or a timeout.
};

// The batches from the first step of one slot until the first step of a higher slot.
struct Round {
  BatchNumber last_batch = 0;
  Instant time;  // The time of the last batch.
};

struct SavedMap {
  Instant time;
  proto::PartitionMap map;
  bool is_takeover = false;
};

// A rejected record of an open session.
struct SavedRejection {
  Instant time;
  SessionId session{};
  std::string description;
};

// A group between its seal and its import.
struct GroupTransit {
  ObjectNumber first_member = no_object;
  ShardId source{};
  ShardId destination{};
  Period period;
};

// One of the first objects, which have the counters 1, 2 and so on, and need no hash lookup.
struct InitialObject {
  ObjectNumber number : 24;
  std::uint32_t id_shard : 8;
};

// Returns no_object unless `id` is one of `objects`.
[[nodiscard]] inline ObjectNumber find_initial_object(std::span<const InitialObject> objects,
                                                      ObjectId id) {
  const std::uint32_t counter = get_object_counter(id);
  if (counter - 1 >= objects.size()) return no_object;
  const InitialObject object = objects[counter - 1];
  return id == make_object_id(ShardId{object.id_shard}, {}, counter) ? object.number : no_object;
}

// The batches of several shards are merged by time, with each import after its seal.
struct Timeline {
  proto::WorldDefinition definition;  // The initial one.
  // The levels of every definition, by instance and by the hash of their asset.
  std::map<InstanceId, std::map<std::string, std::shared_ptr<const level::CollisionMesh>>> levels;
  std::vector<SavedBatch> batches;
  std::vector<Round> rounds;
  HugePageVector<ObjectTimeline> objects;
  HashMap<ObjectId, ObjectNumber> object_numbers;
  std::vector<InitialObject> initial_objects;
  std::deque<SavedDetails> details;  // Stable addresses; element 0 is an absent object.
  std::array<VelocityBlockPool, replay_lane_count> velocity_blocks;  // By lane.
  HashMap<ObjectId, std::vector<SavedAction>> actions;               // Per actor, in log order.
  std::map<SessionId, SavedSession> sessions;
  HashMap<PartitionId, std::vector<BatchNumber>> partition_steps;  // BATCH_STEP only.
  std::vector<std::vector<SavedMap>> shard_maps;                   // By shard, with its own ids.
  std::vector<GroupTransit> group_transits;
  std::vector<SavedEvent> events;  // In batch order.
  // By character and channel, and then by version number.
  std::map<std::pair<ObjectId, std::string>, std::map<std::uint64_t, SavedMembershipChange>>
      membership_changes;
  std::map<std::uint64_t, MessageTransit> message_transits;  // By message id.
  std::vector<Instant> checkpoint_times;                     // Ascending, one per shard and index.
  std::vector<Instant> leader_change_times;  // The time of each new leader's first session record.
  std::vector<SavedRejection> rejections;
  HashSet<std::pair<ObjectId, Tick>> rejected_versions;
  // Those that were visible outside the district of their shard, if the replay audits that shard.
  HashSet<ObjectNumber> objects_outside_district;
  std::optional<TradeLedger> scripted_trades;  // Present if the scenario uses them.

  [[nodiscard]] std::size_t get_shard_count() const { return shard_maps.size(); }
  // Returns no_object if `id` never existed.
  [[nodiscard]] ObjectNumber find_object(ObjectId id) const {
    const ObjectNumber number = find_initial_object(initial_objects, id);
    if (number != no_object) return number;
    const auto entry = object_numbers.find(id);
    return entry == object_numbers.end() ? no_object : entry->second;
  }
  // Returns the last batch that is not after `time`, or batch 0.
  [[nodiscard]] BatchNumber find_batch(Instant time) const;
  [[nodiscard]] std::size_t find_round(BatchNumber batch) const;
  [[nodiscard]] const SavedAction* find_action(ObjectId actor, std::uint64_t sequence) const;
  // Returns the connected component of `object` after `batch`, with `object` first.
  [[nodiscard]] std::vector<ObjectNumber> collect_group(ObjectNumber object,
                                                        BatchNumber batch) const;
};

[[nodiscard]] constexpr ShardId get_allocating_shard(ObjectId id) {
  return ShardId{static_cast<std::uint32_t>(to_number(id) >>
                                            (object_session_bit_count + object_counter_bit_count))};
}

// A position in the versions of one object. It only moves forward.
class VersionCursor {
 public:
  // Starts at the last version that is not after `batch`.
  VersionCursor(const Timeline& timeline, ObjectNumber object, BatchNumber batch = 0);

  [[nodiscard]] const VersionRun& get_run() const { return *run_; }
  [[nodiscard]] const SavedDetails& get_details() const { return *run_->details; }
  [[nodiscard]] Vector3 get_position() const { return position_; }
  [[nodiscard]] Vector3 get_velocity() const { return velocity_; }
  [[nodiscard]] BatchNumber get_batch_number() const { return batch_; }
  [[nodiscard]] const SavedBatch& get_batch() const { return batches_[batch_]; }
  [[nodiscard]] bool is_moving() const {
    return velocity_ != Vector3{} && run_->details->is_visible();
  }

  // Returns no_batch at the last version.
  [[nodiscard]] BatchNumber get_next_batch() const {
    if (batch_ != run_->last_batch) return batches_[batch_].next_step;
    return run_ == last_run_ ? no_batch : run_[1].first_batch;
  }
  // Requires a next version.
  void advance() {
    if (batch_ == run_->last_batch) return enter_run(run_ + 1);
    batch_ = batches_[batch_].next_step;
    if (run_->later_velocities != nullptr) {
      const HorizontalVelocity velocity = (*run_->later_velocities)[step_index_++];
      velocity_ = {velocity.x, velocity.y, velocity_.z};
    }
    position_ = position_ + velocity_;
  }
  // Starts loading what the next few calls of advance read.
  [[gnu::always_inline]] void prefetch_versions() const {
    __builtin_prefetch(run_);
    for (std::ptrdiff_t offset = std::min<std::ptrdiff_t>(last_run_ - run_, 5); offset > 0;
         --offset) {
      __builtin_prefetch(run_ + offset);
    }
  }
  // Both stop at the last version that is not after the argument.
  void seek_batch(BatchNumber batch);
  void seek_tick(Tick tick);

 private:
  void enter_run(const VersionRun* run) {
    run_ = run;
    batch_ = run->first_batch;
    position_ = run->position;
    velocity_ = run->velocity;
    step_index_ = 0;
  }
  template <typename Predicate>
  void seek_while(Predicate is_batch_included);

  const SavedBatch* batches_;
  const VersionRun* run_ = nullptr;
  const VersionRun* last_run_;
  BatchNumber batch_ = 0;
  Vector3 position_;
  Vector3 velocity_;
  std::uint32_t step_index_ = 0;  // Into the later_velocities of run_.
};

}  // namespace nimbara::bench
