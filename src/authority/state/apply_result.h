// What a record has changed.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "authority/state/transfer_state.h"
#include "objects/object.h"
#include "protocol/codec/pose_rows.h"
#include "protocol/codec/slice_list.h"

namespace nimbara {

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
    bool is_movement_only = false;    // Its row took it out of before->fine_cell, and nothing else.
  };
  // The state of an object after a step within one fine cell, so that no reader looks it up.
  struct Step {
    PoseRow row;
    Epoch epoch{};
    Cell fine_cell;
    std::uint8_t layers = 0;
  };

  proto::Verdict verdict = proto::VERDICT_ACCEPTED;
  std::string rejection_detail;
  std::optional<int> rejected_transaction_index;  // As Rejection::transaction_index.
  // Each changed object once, except those that only moved within one fine cell. Empty for
  // CreateWorld. A grant is not a change.
  std::vector<Change> changes;
  // The objects that only moved within one fine cell, unless their layers are exactly LAYER_FINE.
  std::vector<Step> steps;
  std::shared_ptr<const SliceList> slices;        // The slices of a batch; null if it has none.
  std::vector<ObjectId> granted_roots;            // Whole groups; the store has their new grants.
  std::vector<PartitionId> former_partitions;     // Parallel to granted_roots.
  std::vector<MessageId> deliverable_messages;    // Sent or returned by this record.
  std::vector<MessageId> undeliverable_messages;  // They wait for a RecoverMessages record.
  // The roots that this record sealed for another shard. `changes` lists them and their contents
  // like deleted objects, and lists imported objects like created ones.
  std::vector<proto::Tombstone> departures;
  std::vector<SealedGroupKey> sealed_groups;  // With forwarded_messages, the new outbox entries.
  std::vector<ForwardedMessageKey> forwarded_messages;
  SessionId opened_session{};  // Also for a duplicate OpenSession.
  SessionId closed_session{};
  bool has_closed_sessions = false;  // Any number of them, after a forced recovery.
  bool has_map_changed = false;
  bool has_definition_changed = false;
  std::size_t state_change_count = 0;
};

}  // namespace nimbara
