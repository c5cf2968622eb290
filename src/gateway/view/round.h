// A round is one pass over the sessions, which sends each at most one frame.
#pragma once

#include <vector>

#include "core/geometry.h"
#include "core/time.h"

namespace nimbara::gateway {

struct Round {
  enum class Type : std::uint8_t {
    complete,
    early,   // For the sessions that show none of awaited_partitions. A complete round follows.
    notice,  // Between two steps, for the parties and the observers of saved actions.
  };
  struct AwaitedPartition {
    ShardId shard{};
    Rectangle area;
  };

  Type type = Type::complete;
  Slot slot{};  // The highest slot seen.
  // The slots that began since the previous complete round, followed by those of late steps. Each
  // selects a part of the objects outside the near set. Empty in a round for overdue actions.
  std::vector<Slot> due_slots;
  std::size_t new_slot_count = 0;
  bool is_full = false;     // No step arrives, or many have coalesced, so every part is due.
  Instant first_step_time;  // The earliest receipt of a step that this round sends.
  std::vector<AwaitedPartition> awaited_partitions;
  bool has_only_awaited_steps = false;  // No other batch has followed the slot's first early round.

  // These fields describe a notice round.
  std::vector<ObjectId> party_ids;   // Ascending.
  std::vector<Pose> observed_poses;  // The poses of the parties; empty if only they get a notice.
};

}  // namespace nimbara::gateway
