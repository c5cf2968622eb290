#include "gateway/upstream/feed_positions.h"

#include "protocol/districts.h"

namespace nimbara::gateway {
namespace {

// A move between two healthy shards ends sooner.
constexpr Duration max_arrival_wait = 100ms;

}  // namespace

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
  if (!std::ranges::all_of(shards, is_current_or_stalled)) return false;
  if (check_feeds(now)) {
    return !mirror_.get_locator().has_departure(now - max_arrival_wait, confirmation_time_);
  }
  // Until the other linked shards are current too, every object in transit would be withheld.
  return now >= start_time_ + max_arrival_wait ||
         std::ranges::any_of(links_.get_feeds(),
                             [](const auto& entry) { return entry.second.monitor.is_silent(); });
}

// An object without a source may be in any shard that is not current.
void FeedPositions::withhold_objects(ObjectId character, ClientView& view, Instant now) {
  std::erase_if(minimum_indexes_, [&](const auto& entry) { return is_reached(entry.first); });
  if (!links_.has_districts() && minimum_indexes_.empty()) return;
  const bool are_feeds_current = check_feeds(now);
  const auto is_latest_copy = [&](ObjectId id) {
    const ObjectLocator& locator = mirror_.get_locator();
    return locator.get_departure_time(id) > confirmation_time_ ||
           locator.is_group_import_observable(id);
  };
  for (ViewedBlock& viewed : view.get_blocks()) {
    visit_elements(viewed.selected & ~viewed.in_view, [&](std::uint32_t element) {
      const ObjectIndex index = viewed.block->indexes[element];
      const ObjectId id = mirror_.get_store().get_elements()[index].id;
      const std::optional<ShardId> source = mirror_.get_merged_store().get_source(index);
      const bool is_recent = source ? is_current(*source) : are_feeds_current && is_latest_copy(id);
      if (!is_recent && id != character) viewed.selected &= ~to_mask(element);
    });
  }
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

bool FeedPositions::check_feeds(Instant now) {
  const bool are_current = std::ranges::all_of(
      links_.get_feeds(), [&](const auto& entry) { return is_current(entry.first); });
  if (are_current) confirmation_time_ = std::min(confirmation_time_, now);
  return are_current;
}

LogIndex FeedPositions::get_position(ShardId shard) const {
  const auto minimum = minimum_indexes_.find(shard);
  const LogIndex index = links_.get_index(shard);
  return minimum == minimum_indexes_.end() ? index : std::max(index, minimum->second);
}

}  // namespace nimbara::gateway
