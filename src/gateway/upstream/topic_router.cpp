#include "gateway/upstream/topic_router.h"

#include "protocol/codec/districts.h"

namespace nimbara::gateway {

void TopicRouter::add_topic(const Topic& topic, ShardId holder_shard) {
  if (!links_.has_districts()) {
    links_.add_topic(ShardId{}, topic);
  } else if (is_holder_topic(topic)) {
    HolderRoute& route = holders_[topic.holder];
    if (route.reference_count++ > 0) return;
    route.shard = holder_shard;
    links_.add_topic(route.shard, topic);
  } else if (CellRoute& route = cells_[topic]; route.reference_count++ == 0) {
    route.shards =
        find_nearby_districts(links_.get_layout(), get_cell_area(topic), district_margin);
    for (const ShardId shard : route.shards) links_.add_topic(shard, topic);
  }
}

void TopicRouter::remove_topic(const Topic& topic) {
  if (!links_.has_districts()) {
    links_.remove_topic(ShardId{}, topic);
  } else if (is_holder_topic(topic)) {
    HolderRoute& route = holders_.at(topic.holder);
    if (--route.reference_count > 0) return;
    links_.remove_topic(route.shard, topic);
    holders_.erase(topic.holder);
  } else if (CellRoute& route = cells_.at(topic); --route.reference_count == 0) {
    for (const ShardId shard : route.shards) links_.remove_topic(shard, topic);
    cells_.erase(topic);
  }
}

void TopicRouter::route_holder(ObjectId id, ShardId shard) {
  const auto route = holders_.find(id);
  if (route == holders_.end() || route->second.shard == shard) return;
  rerouted_ids_.push_back(id);
  links_.add_topic(shard, {.holder = id});
  links_.remove_topic(std::exchange(route->second.shard, shard), {.holder = id});
}

TopicRoute TopicRouter::describe_route(const Topic& topic) const {
  TopicRoute route;
  if (is_holder_topic(topic) || !links_.has_districts()) {
    route.shards = {get_holder_shard(topic.holder)};
  } else {
    const std::vector<ShardId>& shards = cells_.at(topic).shards;
    route.shards.assign(shards.begin(), shards.end());
  }
  for (const ShardId shard : route.shards) {
    if (!links_.find_feed(shard)->subscription.is_topic_ready(topic))
      route.awaited_shards.push_back(shard);
  }
  return route;
}

ShardId TopicRouter::get_holder_shard(ObjectId holder) const {
  return links_.has_districts() ? holders_.at(holder).shard : ShardId{};
}

std::vector<ObjectId> TopicRouter::collect_holders(ShardId shard) const {
  std::vector<ObjectId> ids;
  for (const auto& [id, route] : holders_) {
    if (route.shard == shard) ids.push_back(id);
  }
  return ids;
}

// A removed cell counts until the flush, since it gets no new snapshot if it is added again by
// then.
bool TopicRouter::is_cell_subscribed(const Pose& pose, std::uint32_t layers, ShardId shard) const {
  const ShardFeed* feed = links_.find_feed(shard);
  if (feed == nullptr) return false;
  const auto has_cell = [&](proto::Layer layer, int shift) {
    return (layers & layer) != 0 && feed->subscription.has_topic({layer, get_cell(pose, shift)});
  };
  return has_cell(proto::LAYER_FINE, fine_cell_shift) ||
         has_cell(proto::LAYER_COARSE, coarse_cell_shift);
}

}  // namespace nimbara::gateway
