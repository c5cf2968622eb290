// Keeps messages for another shard while its link is being dialled, which would drop them.
#pragma once

#include <deque>
#include <map>

#include "log/peers/shard_links.h"

namespace nimbara::shard {

class DialQueue {
 public:
  DialQueue(Environment& environment, ShardLinks& links)
      : environment_(environment), links_(links) {}

  void send_message(ShardId shard, proto::ShardMessage message);
  // Call it for each new leader or connection.
  void flush_messages(ShardId shard);

 private:
  struct QueuedMessage {
    Instant expiry_time;
    proto::ShardMessage message;
  };

  Environment& environment_;
  ShardLinks& links_;
  std::map<ShardId, std::deque<QueuedMessage>> queues_;
};

}  // namespace nimbara::shard
