// The links to the shards at one moment, for the workers.
#pragma once

#include <memory>
#include <vector>

#include "gateway/upstream/gateway_timing.h"
#include "gateway/upstream/move_deadlines.h"
#include "log_client/feed_subscription.h"

namespace nimbara::gateway {

// A shard without a link has the defaults, and the index that its latest link has reached.
struct FeedStatus {
  // Returns whether the feed shows that a sealed group has yet to arrive. A link knows no imports
  // before its first reset.
  [[nodiscard]] bool lacks_import(ShardId source, std::uint64_t sequence) const {
    return reset_time != Instant{} && !contains_group(imported_groups, source, sequence);
  }
  [[nodiscard]] std::optional<LogIndex> find_surviving_index(Term earlier_term) const {
    return nimbara::find_surviving_index(recoveries, earlier_term, term);
  }

  ShardId shard{};
  bool is_linked = false;
  // As in LogMonitor.
  bool is_silent = false;
  bool is_interrupted = false;
  bool is_only_receiving = false;
  bool is_stalled = false;
  bool is_stable = false;
  bool is_lagging = false;
  bool is_resuming = false;
  std::uint32_t silence_ms = 0;
  Instant confirmed_time;
  Duration round_trip{};
  // As in FeedSubscription.
  bool is_synchronized = false;
  LogIndex index{};
  std::int64_t world_time_us = 0;
  std::size_t unanswered_cell_count = 0;
  proto::ImportedGroups imported_groups;
  // As in LogLink.
  Term term{};
  RecoveryList recoveries;
  // As in ShardFeed.
  Instant reset_time;
  Instant import_warning_end_time = Instant::min();
  MoveDeadlines move_deadlines;
};

struct LinkState {
  Instant time;
  std::shared_ptr<const proto::WorldDefinition> layout;  // Only the districts and the version.
  GatewayTiming timing;
  std::size_t topic_count = 0;    // Over all links.
  std::vector<FeedStatus> feeds;  // By ShardId.
};

}  // namespace nimbara::gateway
