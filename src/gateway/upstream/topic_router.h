// Subscribes each topic at the shards that may have its objects.
#pragma once

#include <map>
#include <span>

#include "core/containers.h"
#include "gateway/upstream/shard_links.h"
#include "objects/object.h"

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

  // Returns whether the store has the topic's objects. A cell doesn't wait for a stalled shard.
  [[nodiscard]] bool is_topic_ready(const Topic& topic) const;
  // Returns the shards at which an added cell topic is subscribed, in ascending order.
  [[nodiscard]] std::span<const ShardId> get_cell_shards(const Topic& cell) const;
  // Returns the shard at which an added holder topic is subscribed.
  [[nodiscard]] ShardId get_holder_shard(ObjectId holder) const;
  [[nodiscard]] std::vector<ObjectId> collect_holders(ShardId shard) const;
  // Returns false in a city with one shard.
  [[nodiscard]] bool has_holder(ObjectId id) const { return holders_.contains(id); }
  // Returns whether a cell topic at `shard`, answered or not, contains a root with these values.
  [[nodiscard]] bool is_cell_subscribed(const Pose& pose, std::uint32_t layers,
                                        ShardId shard) const;

 private:
  struct CellRoute {
    std::size_t reference_count = 0;
    std::vector<ShardId> shards;
  };
  struct HolderRoute {
    std::size_t reference_count = 0;
    ShardId shard{};
  };

  ShardLinks& links_;
  // These are empty in a city with one shard.
  std::map<Topic, CellRoute> cells_;
  HashMap<ObjectId, HolderRoute> holders_;
};

}  // namespace nimbara::gateway
