// Shares a shard's restrictions with the other shards, whose messages and groups fill it.
#pragma once

#include <map>

#include "log/peers/shard_links.h"

namespace nimbara::shard {

// Restrictions are repeated while they apply, and expire otherwise. A shard that can't be reached
// needs none: messages for it stay in the outbox, where their senders are charged for them.
class RestrictionRelay {
 public:
  RestrictionRelay(const Authority& authority, ShardLinks& links)
      : authority_(authority), links_(links) {}

  void handle_restrictions(ShardId source, const proto::GrowthRestrictions& restrictions,
                           Instant now);
  // Sends this shard's `restrictions` if that is due, and then adds those of the other shards.
  void exchange_restrictions(proto::GrowthRestrictions& restrictions, Instant now);

 private:
  struct RemoteRestrictions {
    proto::GrowthRestrictions restrictions;
    Instant expiry_time;
  };

  const Authority& authority_;
  ShardLinks& links_;
  std::map<ShardId, RemoteRestrictions> remote_restrictions_;
  Instant next_send_time_;
};

}  // namespace nimbara::shard
