// Copies channel and character events to the leaders of all shards, so that a gateway gets them
// from whichever shard it is linked to. They pass through the directory shard, which keeps the
// number of links linear in the number of shards.
#pragma once

#include "log/feed/recent_events.h"
#include "log/peers/shard_links.h"

namespace nimbara::shard {

class EventRelay {
 public:
  EventRelay(const Authority& authority, RecentEvents& events, ShardLinks& links)
      : authority_(authority), events_(events), links_(links) {}

  // Requires message.has_events().
  void handle_message(proto::ShardMessage message);
  // What was sent to the shard may be lost; the next poll repeats the whole windows.
  void restart_destination(ShardId shard) { cursors_.erase(shard); }
  [[nodiscard]] Instant poll(Instant now);

 private:
  [[nodiscard]] ShardId get_own_shard() const;
  [[nodiscard]] bool is_relayed(EventStream stream) const;
  void send_events(ShardId destination, bool is_heartbeat_due);

  const Authority& authority_;
  RecentEvents& events_;
  ShardLinks& links_;
  std::map<ShardId, EventCursors> cursors_;
  // The stream's own leader has sent every event up to this index. Its successor may have restarted
  // at an earlier one, and then reports a gap that is none.
  std::map<EventStream, LogIndex> complete_indexes_;
  Instant heartbeat_time_;
};

}  // namespace nimbara::shard
