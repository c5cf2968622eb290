// Replays the tombstones of deleted and imported roots, and the notices that retire them.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class TombstoneTracker {
 public:
  explicit TombstoneTracker(ReplayState& state) : state_(state) {}

  void record_deletion(ObjectNumber number, bool is_claiming_key);
  void record_import(ShardId source, const proto::SealedGroup& group);
  // Returns the shards that get a deletion notice.
  std::set<ShardId> retire_tombstone(ObjectId id);
  void send_deletion_notices();
  void notify_shards(ObjectId deleted_id, const std::set<ShardId>& shards);

 private:
  ReplayState& state_;
  HashMap<ObjectNumber, std::set<ShardId>> notified_shards_;  // By deleted object.
};

}  // namespace nimbara::bench
