// Subscribes each topic at the shards that may have its objects.
#pragma once

#include <array>
#include <map>
#include <set>
#include <span>

#include "authority/object.h"
#include "core/containers.h"
#include "gateway/upstream/shard_links.h"

namespace nimbara::gateway {

// Topics are reference-counted. The const methods are thread-safe.
class TopicRouter {
 public:
  explicit TopicRouter(ShardLinks& links) : links_(links) {}

  // In a city with districts, a new holder topic is subscribed at `holder_shard`.
  void add_topic(const Topic& topic, ShardId holder_shard);
  void remove_topic(const Topic& topic);
  // Does nothing unless has_holder.
  void route_holder(ObjectId id, ShardId shard);
  // Records the ready times of new cells.
  void poll(Instant now);

  // Returns whether the store has the topic's objects. A cell doesn't wait for a stalled shard.
  [[nodiscard]] bool is_topic_ready(const Topic& topic) const;
  // Returns the shards at which an added cell topic is subscribed, in ascending order.
  [[nodiscard]] std::span<const ShardId> get_cell_shards(const Topic& cell) const;
  // Returns the shard at which an added holder topic is subscribed.
  [[nodiscard]] ShardId get_holder_shard(ObjectId holder) const;
  [[nodiscard]] std::vector<ObjectId> collect_holders(ShardId shard) const;
  // These two return false in a city with one shard.
  [[nodiscard]] bool has_holder(ObjectId id) const { return holders_.contains(id); }
  [[nodiscard]] bool is_cell_subscribed(const Object& object, ShardId shard) const;
  // Returns a time since which a cell topic of `object` has been in effect at `shard`, or
  // Instant::max().
  [[nodiscard]] Instant get_cell_ready_time(const Object& object, ShardId shard) const;

 private:
  struct CellRoute {
    std::size_t reference_count = 0;
    std::vector<ShardId> shards;
    Instant ready_time = Instant::max();  // All `shards` had answered by then.
  };
  struct HolderRoute {
    std::size_t reference_count = 0;
    ShardId shard{};
  };

  // Returns one element per layer, which is null unless that cell is subscribed at `shard`.
  [[nodiscard]] std::array<const CellRoute*, 2> find_cell_routes(const Object& object,
                                                                 ShardId shard) const;

  ShardLinks& links_;
  Instant ready_check_time_;
  // These are empty in a city with one shard.
  std::map<Topic, CellRoute> cells_;
  std::set<Topic> pending_cells_;  // Those without a ready time.
  HashMap<ObjectId, HolderRoute> holders_;
};

}  // namespace nimbara::gateway
