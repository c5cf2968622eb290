// What one applied record means for any subscriber. It refers to no later state, so a replica can
// send it long after it has applied the record.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "authority/apply/authority.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// Steps that end in the fine cell in which they start, encoded as in protocol/pose_rows.h.
struct PoseList {
  // Consecutive rows with the same cell and layers.
  struct Block {
    Placement placement;
    std::size_t row_count = 0;
  };
  struct Row {
    ObjectId id{};
    std::size_t end_offset = 0;  // In `bytes`.
  };

  void add_step(const PoseRow& row, const Placement& placement);

  std::vector<Block> blocks;
  std::vector<Row> rows;
  std::string bytes;
};

struct FeedEntry {
  struct Change : ApplyResult::Change {
    std::optional<Object> object;  // Absent if it was deleted or sent.
  };
  struct Departure {
    // Serialized elements of a FeedUpdate.
    std::string departure;
    std::string upsert;
    bool may_be_changed = false;  // By the sealing record.
    Placement placement;          // As sealed.
    std::optional<Placement> before;
  };

  [[nodiscard]] LogIndex get_index() const { return LogIndex{header.index()}; }

  proto::FeedUpdate header;  // The fields that are equal for all subscribers.
  // The record is a step or has events, so gateways near its partition get even an empty update.
  bool is_announced = false;
  std::shared_ptr<const SliceList> slice_list;  // Owns `slices`.
  std::span<const SliceList::Slice> slices;
  PoseList poses;
  std::vector<Change> changes;
  HashMap<ObjectId, Departure> departures;
  std::size_t byte_count = sizeof(FeedEntry);  // An estimate of its memory.
};

// Returns an update that only identifies a state.
[[nodiscard]] proto::FeedUpdate make_update_header(LogIndex index, std::int64_t world_time_us);

[[nodiscard]] proto::ImportedGroups list_imported_groups(const TransferState& transfers);

// Call it before `authority` applies another record.
[[nodiscard]] FeedEntry make_feed_entry(const Authority& authority, const proto::Record& record,
                                        const ApplyResult& result);

}  // namespace nimbara::shard
