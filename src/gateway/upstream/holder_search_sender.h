// Asks one responsive leader to search the city for holders whose shard does not answer.
#pragma once

#include <span>

#include "core/containers.h"
#include "core/request_tracker.h"
#include "gateway/upstream/shard_links.h"

namespace nimbara::gateway {

// A stalled feed can't report that a holder has left, so the search is repeated while it stalls.
// That costs one message per second and shard, whatever the number of holders.
class HolderSearchSender {
 public:
  struct Holder {
    ObjectId id{};
    Epoch min_epoch{};
  };

  explicit HolderSearchSender(ShardLinks& links) : links_(links) {}

  // Call it periodically, with all such holders.
  void search_holders(std::span<const Holder> holders, Instant now);
  // For each HolderLocations in which a leader describes its own shard.
  void handle_answer(ShardId shard) { requests_.remove_request(shard); }

 private:
  // The shards take turns, because one of them may be cut off from the holder's. If all linked ones
  // are stalled, it dials another.
  [[nodiscard]] std::optional<ShardId> choose_shard();

  ShardLinks& links_;
  RequestTracker<ShardId> requests_{{.credit_count = 1}, /*jitter_seed=*/1};
  HashSet<ObjectId> searched_ids_;  // In the latest search.
  Instant search_time_;
  ShardId last_shard_{};
};

}  // namespace nimbara::gateway
