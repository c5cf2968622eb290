// A round is one pass over the sessions, which sends each at most one frame.
#pragma once

#include <vector>

#include "core/geometry.h"
#include "core/time.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::gateway {

inline constexpr std::size_t max_due_slot_count = 4;  // A round with more is full.

struct Round {
  enum class Type : std::uint8_t {
    complete,
    early,   // For the sessions that show none of awaited_partitions. A complete round follows.
    notice,  // Between two steps, for the parties and the observers of saved actions.
    // For the near sets that may show stepped_partition, before its next step replaces that state.
    partition,
  };
  struct Partition {
    ShardId shard{};
    PartitionId id{};
    Region region;
  };

  // The other types serve few sessions, so the next round repeats their changes.
  [[nodiscard]] bool ends_period() const { return type == Type::complete || type == Type::early; }

  // Makes a complete round also stand for an `earlier` one, which is not run.
  void absorb_round(const Round& earlier);

  Type type = Type::complete;
  Slot slot{};  // The highest slot seen; in a partition round, that of its step.
  // The slots that began since the previous complete round, followed by those of late steps. Each
  // selects a part of the objects outside the near set. Empty in a round for overdue actions.
  std::vector<Slot> due_slots;
  std::size_t new_slot_count = 0;
  bool is_full = false;     // No step arrives, or many have coalesced, so every part is due.
  Instant first_step_time;  // The earliest receipt of a step that this round sends.
  std::vector<Partition> awaited_partitions;
  bool has_only_awaited_steps = false;  // No other batch has followed the slot's first early round.
  std::vector<ShardId> omitted_shards;  // The sessions of these lagging shards get no frame.
  std::vector<ShardId> resumed_shards;  // The previous complete round omitted these.

  // These fields describe a partition round.
  Partition stepped_partition;
  std::uint64_t step_number = 0;  // RoundProgress::step_count after that step.

  // These fields describe a notice round.
  std::vector<ObjectId> party_ids;   // Ascending.
  std::vector<Pose> observed_poses;  // The poses of the parties; empty if only they get a notice.
};

}  // namespace nimbara::gateway
