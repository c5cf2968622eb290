// The replicated state of a shard, and its form in a checkpoint.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "assets/asset.h"
#include "authority/state/console_table.h"
#include "authority/state/key_index.h"
#include "authority/state/row_table.h"
#include "authority/state/transfer_state.h"
#include "authority/state/user_table.h"
#include "index/index_set.h"
#include "objects/object_store.h"
#include "protocol/codec/step_history.h"
#include "protocol/codec/world_field_map.h"
#include "protocol/record.pb.h"

namespace nimbara {

// 146 years: half the range of a clock in nanoseconds.
inline constexpr std::int64_t max_world_time_us = (std::int64_t{1} << 62) / 1000;
inline constexpr std::size_t max_leader_start_count = 256;

// Everything in a shard's state but the object store.
struct ShardMetadata {
  LogIndex index{};
  std::uint32_t rules_version = 1;
  std::shared_ptr<const proto::WorldDefinition> definition;  // Null before CreateWorld.
  assets::ChunkMap asset_chunks;  // Those that `definition` names, and those of an upload.
  std::int64_t world_time_us = 0;
  SessionId last_session{};
  std::uint32_t last_counter = 0;
  // Open sessions, and closed ones that await a takeover with a successor.
  std::map<SessionId, proto::Session> sessions;
  proto::PartitionMap map;
  // CreateWorld or the loaded checkpoint had dormant_groups, so every replica can read them.
  bool has_packed_origin = false;
  std::set<std::string> revoked_credentials;
  std::map<std::string, LogIndex> cursors;         // By reader; see proto::LogCursor.
  std::map<LogIndex, std::int64_t> leader_starts;  // Wall times; see proto::LeaderStart.
  proto::LogLineage lineage;
  TransferState transfers;
  WorldFieldMap world_fields;
  SharedIdMap<std::uint64_t> player_slots;  // The ticket of each; see proto::PlayerSlot.
  UserTable users;                          // At shard 0.
  std::vector<ObjectId> recovery_accounts;  // Oldest first; see proto::RecoverMessages.
  StepHistory steps;                        // From rules version 3.
};

// The part of a snapshot that may have millions of entries.
struct PagedState {
  RecordTable records;
  IndexSet indexes;
  RowTable rows;
  ConsoleTable console;

  // Visits messages of bounded size, whose concatenation has the pages of all members.
  void visit_parts(const std::function<void(proto::ShardState)>& visitor) const;
};

// A copy of the state that another thread may read.
struct AuthoritySnapshot {
  ShardMetadata metadata;
  std::vector<Object> objects;
  std::vector<std::shared_ptr<const proto::Message>> messages;  // Each target's in queue order.
  PackedGroupList dormant_groups;
  PagedState pages;

  // Lists every object in `objects`. Equal states give equal messages.
  [[nodiscard]] proto::ShardState to_proto() const;
  // The form of a checkpoint, which has dormant_groups if its rules version allows.
  [[nodiscard]] proto::ShardState to_packed_proto() const;
};

// Moves the objects of dormant_groups and record_pages to state.objects. Throws Rejection.
void unpack_dormant_groups(proto::ShardState& state,
                           const HashSet<std::string>& groups_to_keep_packed = {});

// Where to look for an object next.
struct ObjectLocation {
  std::optional<ShardId> shard;  // Absent if the object is deleted or never existed.
  // The epoch of the object or its tombstone; 0 if the shard is the id's.
  Epoch epoch{};
};

// What a load checks of each dormant group. `summary` is for a state that a replica has encoded,
// and whose checksum holds; it unpacks only the groups that lack a summary.
enum class GroupCheck : std::uint8_t { contents, summary };

// Checks the contents of a dormant group, and returns it with a summary. Throws Rejection.
[[nodiscard]] std::string validate_group(const std::string& packed_group);

struct AuthorityState {
  ShardMetadata metadata;
  ObjectStore store;
  KeyIndex keys;
  IndexSet indexes;
  RowTable rows;
  ConsoleTable console;

  [[nodiscard]] const proto::Session* find_open_session(SessionId id) const;
  [[nodiscard]] ObjectLocation locate_object(ObjectId id) const;
  // Returns the district at the anchor of the root's group, unless it is this shard's.
  [[nodiscard]] std::optional<ShardId> find_foreign_district(const Object& root) const;

  // These three also index the keys.
  void insert_object(Object object);
  void insert_message(const proto::Message& message);
  // Returns the highest id. After a Rejection, some of the groups are in the store.
  ObjectId load_packed_groups(const google::protobuf::RepeatedPtrField<std::string>& packed_groups,
                              GroupCheck check);
};

// Both throw std::runtime_error.
void check_rules_version(std::uint32_t version);
[[nodiscard]] AuthorityState load_authority_state(const proto::ShardState& state, GroupCheck check);

}  // namespace nimbara
