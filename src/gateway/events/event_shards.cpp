#include "gateway/events/event_shards.h"

#include <algorithm>

#include "protocol/codec/districts.h"

namespace nimbara::gateway {

// `activate.positions` has every shard but 0 that a frame of the session has depended on.
void EventShards::resume_after(const proto::ToGateway::Activate& activate) {
  if (!activate.has_shard()) return;
  resumed_shard_ = ShardId{activate.shard()};
  nearby_shards_ = {ShardId{}};
  for (const proto::ShardPosition& position : activate.positions()) {
    nearby_shards_.push_back(ShardId{position.shard()});
  }
}

void EventShards::add_route(std::span<const TrailStore::RoutePoint> points) {
  for (const auto& [position, arrival_time] : points) {
    const Rectangle area{position.x, position.y, position.x + 1, position.y + 1};
    for (const ShardId shard : find_nearby_districts(links_.get_layout(), area, district_margin)) {
      former_shards_[shard] = {links_.get_time()};
      delivery_.record_arrival(shard, arrival_time);
    }
  }
}

void EventShards::update_shards(std::span<const ShardId> nearby_shards) {
  const auto is_nearby = [&](ShardId shard) {
    return std::ranges::count(nearby_shards, shard) > 0;
  };
  if (const std::optional<ShardId> resumed_shard = std::exchange(resumed_shard_, std::nullopt)) {
    std::vector<ShardId> adjacent_shards;
    if (links_.has_shard(*resumed_shard) && !is_nearby(*resumed_shard)) {
      const proto::WorldDefinition& layout = links_.get_layout();
      adjacent_shards =
          find_nearby_districts(layout, get_district_area(layout, *resumed_shard), district_margin);
    }
    std::erase_if(nearby_shards_, [&](ShardId shard) {
      return !std::ranges::binary_search(adjacent_shards, shard);
    });
  }
  if (former_shards_.empty() && std::ranges::equal(nearby_shards, shards_)) return;
  for (const ShardId shard : nearby_shards_) former_shards_[shard] = {links_.get_time()};
  nearby_shards_.assign(nearby_shards.begin(), nearby_shards.end());
  shards_.assign(nearby_shards.begin(), nearby_shards.end());
  for (auto entry = former_shards_.begin(); entry != former_shards_.end();) {
    if (is_nearby(entry->first) || check_completion(entry->first, entry->second)) {
      entry = former_shards_.erase(entry);
    } else {
      shards_.push_back(entry++->first);
    }
  }
}

bool EventShards::check_completion(ShardId shard, FormerShard& former) {
  if (former.end_index) return delivery_.has_read_stream(get_area_stream(shard), *former.end_index);
  const FeedStatus& feed = links_.open_feed(shard);
  if (feed.is_synchronized && feed.confirmed_time >= former.departure_time) {
    former.end_index = feed.index;
  } else if (links_.get_time() - former.departure_time >= gateway_event_retention) {
    delivery_.report_gap();
    return true;
  }
  return false;
}

}  // namespace nimbara::gateway
