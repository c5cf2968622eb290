// Finds the shards of the targets of pending messages, so that no message passes through a shard
// that its target has left.
#pragma once

#include <map>
#include <set>

#include "log/districts/location_cache.h"

namespace nimbara::shard {

// It follows the target's tombstones, and asks every shard if that takes long. An outdated result
// costs only a detour.
class TargetLocator {
 public:
  using Routes = std::map<ObjectId, ShardId>;

  TargetLocator(Environment& environment, const Authority& authority, ShardLinks& links,
                LocationCache& locations)
      : environment_(environment), authority_(authority), links_(links), locations_(locations) {}

  // get_routes later has `target`, unless its last pending message leaves this shard first.
  void start_lookup(ObjectId target);
  // Each shard has its target, or knows that it is no root. The caller erases the routes it uses.
  [[nodiscard]] Routes& get_routes() { return routes_; }

  [[nodiscard]] proto::LocateReply describe_location(ObjectId id) const;
  void handle_query(ConnectionId connection, ShardId source, const proto::LocationQuery& query);
  void handle_answer(ShardId source, const proto::LocationAnswer& answer);
  void restart_destination(ShardId shard) { queries_.restart_destination(shard); }
  [[nodiscard]] Instant poll();
  // Counts each unfinished lookup as a waiting outbox entry.
  void add_waits(proto::Status& status) const;

 private:
  struct Lookup {
    ObjectLocation latest;  // The tombstone with the highest epoch so far.
    Instant start_time;
    Instant query_time;
  };
  using Query = std::pair<ObjectId, ShardId>;

  // Returns no shard unless `target` may be in another one.
  [[nodiscard]] ObjectLocation find_next_location(ObjectId target) const;
  void add_queries(ObjectId target, Instant now);
  void schedule_query(ObjectId target, Instant time);
  void erase_lookup(ObjectId target);

  Environment& environment_;
  const Authority& authority_;
  ShardLinks& links_;
  LocationCache& locations_;
  ShardId own_shard_{authority_.get_metadata().definition->shard()};
  HashMap<ObjectId, Lookup> lookups_;
  std::set<std::pair<Instant, ObjectId>> query_times_;
  // A shard is asked about a target again only after its answer.
  RequestTracker<Query> queries_ = links_.make_request_tracker<Query>();
  Routes routes_;
};

}  // namespace nimbara::shard
