// The links to the shards, and everything that their feeds have reported.
#pragma once

#include "gateway/mirror/event_store.h"
#include "gateway/mirror/mirrored_world.h"
#include "gateway/mirror/trail_store.h"
#include "gateway/upstream/shard_links.h"
#include "gateway/view/notice_queue.h"
#include "gateway/view/round_scheduler.h"

namespace nimbara::gateway {

struct FeedState {
  FeedState(Environment& environment, const std::vector<std::string>& replica_addresses)
      : links(environment, replica_addresses), world(links) {}

  // Returns whether the mirror has accepted `update`.
  [[nodiscard]] bool apply_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now);
  void send_trail_requests(Instant now);
  // Call it in each poll.
  void check_probes(Instant now);
  // Redials silent leaders, and drops idle links together with their state.
  void check_links(Instant now);

  ShardLinks links;
  MirroredWorld world;
  EventStore events;
  TrailStore trails;
  RoundScheduler scheduler;
  NoticeQueue notices;
};

}  // namespace nimbara::gateway
