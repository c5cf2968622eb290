#include "gateway/view/feed_positions.h"

#include "protocol/codec/districts.h"

namespace nimbara::gateway {

FeedPositions::FeedPositions(ShardLinks& links, const CityMirror& mirror,
                             const proto::ToGateway::Activate& activation, Instant now)
    : links_(links), mirror_(mirror), start_time_(now) {
  minimum_indexes_[ShardId{}] = LogIndex{activation.minimum_index()};
  for (const proto::ShardPosition& position : activation.positions()) {
    if (position.shard() >= max_shard_count) continue;
    LogIndex& index = minimum_indexes_[ShardId{position.shard()}];
    index = std::max(index, LogIndex{position.index()});
  }
  // The feed omits records that don't concern this gateway, but an answer has the latest index.
  if (links.has_districts() || !is_reached(ShardId{})) {
    for (auto& [shard, feed] : links.get_feeds()) feed.monitor.request_confirmation(now);
  }
}

bool FeedPositions::is_reached(ShardId shard) const {
  return links_.get_index(shard) == get_position(shard);
}

bool FeedPositions::can_start_view(std::span<const ShardId> shards, Instant now) {
  const auto is_current_or_stalled = [&](ShardId shard) {
    return is_current(shard) || links_.find_feed(shard)->monitor.is_stalled();
  };
  return barrier_.check_feeds(links_, shards, now) &&
         std::ranges::all_of(shards, is_current_or_stalled);
}

void FeedPositions::erase_reached_positions() {
  std::erase_if(minimum_indexes_, [&](const auto& entry) { return is_reached(entry.first); });
}

void FeedPositions::write_positions(std::span<const ShardId> shards, proto::Frame& frame) const {
  frame.set_index(to_number(get_position(ShardId{})));
  for (const ShardId shard : shards) {
    if (links_.find_feed(shard)->monitor.is_silent()) frame.set_is_view_stalled(true);
    if (shard == ShardId{}) continue;
    proto::ShardPosition& position = *frame.add_positions();
    position.set_shard(to_number(shard));
    position.set_index(to_number(get_position(shard)));
  }
}

bool FeedPositions::is_current(ShardId shard) const {
  const ShardFeed* feed = links_.find_feed(shard);
  return is_reached(shard) && (!links_.has_districts() || feed == nullptr ||
                               feed->monitor.get_confirmed_time() >= start_time_);
}

bool FeedPositions::is_copy_recent(ObjectIndex index) const {
  const MergedStore& store = mirror_.get_merged_store();
  if (const std::optional<ShardId> source = store.get_source(index)) return is_current(*source);
  const MergedStore::Departure& departure = store.get_departure(index);
  const ShardFeed* feed = links_.find_feed(departure.destination);
  return feed != nullptr && is_current(departure.destination) &&
         feed->lacks_import(departure.source, departure.sequence);
}

LogIndex FeedPositions::get_position(ShardId shard) const {
  const auto minimum = minimum_indexes_.find(shard);
  const LogIndex index = links_.get_index(shard);
  return minimum == minimum_indexes_.end() ? index : std::max(index, minimum->second);
}

}  // namespace nimbara::gateway
