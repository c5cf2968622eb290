// Tells when the feeds of several shards together have every object of some cells.
//
// A snapshot includes the shard's outbox. So it lacks a crossing group only if the destination has
// imported that group, and then the destination's feed reports it before it answers a later probe.
#pragma once

#include <optional>
#include <span>

#include "gateway/proxy/link_proxy.h"

namespace nimbara::gateway {

class SnapshotBarrier {
 public:
  // Returns whether each of the linked `shards` is stalled, or has answered a probe that follows
  // the first call and the others' resets. The cells must be ready at the first call.
  [[nodiscard]] bool check_feeds(LinkProxy& links, std::span<const ShardId> shards);

 private:
  std::optional<Instant> snapshot_time_;
};

}  // namespace nimbara::gateway
