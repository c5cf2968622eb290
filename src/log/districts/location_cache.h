// The shards in which a leader has recently found objects of other shards. Every character's id
// names shard 0, so without it each lookup of a distant character would start there.
#pragma once

#include "core/containers.h"
#include "log/peers/shard_links.h"

namespace nimbara::shard {

// An outdated entry costs only a detour, because its shard has the object's tombstone.
class LocationCache {
 public:
  LocationCache(const Authority& authority, ShardLinks& links)
      : authority_(authority), links_(links) {}

  void record_location(ObjectId id, ShardId shard, Epoch epoch);
  // As Authority::locate_object, unless a responsive shard has had the object at a higher epoch.
  [[nodiscard]] ObjectLocation locate_object(ObjectId id);

 private:
  const Authority& authority_;
  ShardLinks& links_;
  // When the first is full, it replaces the second.
  HashMap<ObjectId, ObjectLocation> recent_locations_;
  HashMap<ObjectId, ObjectLocation> older_locations_;
};

}  // namespace nimbara::shard
