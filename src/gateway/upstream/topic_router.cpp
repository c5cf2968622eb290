#include "gateway/upstream/topic_router.h"

#include "protocol/districts.h"

namespace nimbara::gateway {
namespace {

constexpr Duration ready_check_interval = 40ms;

}  // namespace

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
    pending_cells_.insert(topic);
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
    pending_cells_.erase(topic);
  }
}

void TopicRouter::route_holder(ObjectId id, ShardId shard) {
  const auto route = holders_.find(id);
  if (route == holders_.end() || route->second.shard == shard) return;
  links_.add_topic(shard, {.holder = id});
  links_.remove_topic(std::exchange(route->second.shard, shard), {.holder = id});
}

void TopicRouter::poll(Instant now) {
  if (now < ready_check_time_) return;
  ready_check_time_ = now + ready_check_interval;
  std::erase_if(pending_cells_, [&](const Topic& cell) {
    CellRoute& route = cells_.at(cell);
    const bool is_ready = std::ranges::all_of(route.shards, [&](ShardId shard) {
      return links_.find_feed(shard)->subscription.is_topic_ready(cell);
    });
    if (is_ready) route.ready_time = now;
    return is_ready;
  });
}

bool TopicRouter::is_topic_ready(const Topic& topic) const {
  if (is_holder_topic(topic) || !links_.has_districts()) {
    return links_.find_feed(get_holder_shard(topic.holder))->subscription.is_topic_ready(topic);
  }
  return std::ranges::all_of(get_cell_shards(topic), [&](ShardId shard) {
    const ShardFeed& feed = *links_.find_feed(shard);
    return feed.subscription.is_topic_ready(topic) || feed.monitor.is_stalled();
  });
}

std::span<const ShardId> TopicRouter::get_cell_shards(const Topic& cell) const {
  static constexpr ShardId only_shard{};
  if (!links_.has_districts()) return {&only_shard, 1};
  return cells_.at(cell).shards;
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

bool TopicRouter::is_cell_subscribed(const Object& object, ShardId shard) const {
  return std::ranges::any_of(find_cell_routes(object, shard),
                             [](const CellRoute* route) { return route != nullptr; });
}

Instant TopicRouter::get_cell_ready_time(const Object& object, ShardId shard) const {
  Instant ready_time = Instant::max();
  for (const CellRoute* route : find_cell_routes(object, shard)) {
    if (route != nullptr) ready_time = std::min(ready_time, route->ready_time);
  }
  return ready_time;
}

std::array<const TopicRouter::CellRoute*, 2> TopicRouter::find_cell_routes(const Object& object,
                                                                           ShardId shard) const {
  const auto find_route = [&](proto::Layer layer, int shift) {
    const auto route = cells_.find({layer, get_cell(object.pose, shift)});
    const bool is_subscribed = (object.layers & layer) != 0 && route != cells_.end() &&
                               std::ranges::binary_search(route->second.shards, shard);
    return is_subscribed ? &route->second : nullptr;
  };
  return {find_route(proto::LAYER_FINE, fine_cell_shift),
          find_route(proto::LAYER_COARSE, coarse_cell_shift)};
}

}  // namespace nimbara::gateway
