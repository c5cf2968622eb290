// Subscribes each topic at the shards that may have its objects.
#pragma once

#include <map>
#include <span>

#include "core/containers.h"
#include "gateway/upstream/shard_links.h"
#include "gateway/upstream/topic_route.h"
#include "objects/object.h"

namespace nimbara::gateway {

// Topics are reference-counted.
class TopicRouter {
 public:
  explicit TopicRouter(ShardLinks& links) : links_(links) {}

  // In a city with districts, a new holder topic is subscribed at `holder_shard`.
  void add_topic(const Topic& topic, ShardId holder_shard);
  void remove_topic(const Topic& topic);
  // Does nothing unless has_holder.
  void route_holder(ObjectId id, ShardId shard);

  // Returns the holders that route_holder has moved since the previous call.
  [[nodiscard]] std::vector<ObjectId> take_rerouted_holders() {
    return std::exchange(rerouted_ids_, {});
  }

  // For an added topic.
  [[nodiscard]] TopicRoute describe_route(const Topic& topic) const;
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
  std::vector<ObjectId> rerouted_ids_;
};

}  // namespace nimbara::gateway
