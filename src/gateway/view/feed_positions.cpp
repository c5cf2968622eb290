#include "gateway/view/feed_positions.h"

#include "core/recovery_term.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::gateway {

FeedPositions::FeedPositions(LinkProxy& links, const WorldProxy& world,
                             const proto::ToGateway::Activate& activation, Instant now)
    : links_(links), world_(world), start_time_(now) {
  client_positions_[ShardId{}].index = LogIndex{activation.minimum_index()};
  for (const proto::ShardPosition& position : activation.positions()) {
    if (position.shard() >= max_shard_count) continue;
    LogIndex& index = client_positions_[ShardId{position.shard()}].index;
    index = std::max(index, LogIndex{position.index()});
  }
  for (const proto::ShardTerm& term : activation.shard_terms()) {
    const auto position = client_positions_.find(ShardId{term.shard()});
    if (position != client_positions_.end()) position->second.term = Term{term.term()};
  }
  // The feed omits records that don't concern this gateway, but an answer has the latest index.
  if (links.has_districts() || !is_reached(ShardId{})) {
    for (const FeedStatus& feed : links.get_feeds()) links.request_confirmation(feed.shard, now);
  }
}

bool FeedPositions::is_reached(ShardId shard) const {
  const auto position = client_positions_.find(shard);
  // A replica that has missed a forced recovery may have other records at the same indexes.
  return position == client_positions_.end() ||
         (links_.get_index(shard) >= position->second.index &&
          !has_recovery_between(to_number(links_.get_term(shard)),
                                to_number(position->second.term)));
}

bool FeedPositions::can_start_view(std::span<const ShardId> shards) {
  const auto is_current_or_stalled = [&](ShardId shard) {
    return is_current(shard) || links_.get_feed(shard).is_stalled;
  };
  return barrier_.check_feeds(links_, shards) && std::ranges::all_of(shards, is_current_or_stalled);
}

bool FeedPositions::is_any_feed_behind(std::span<const ShardId> shards, Instant now) const {
  return std::ranges::any_of(shards, [&](ShardId shard) {
    const FeedStatus& feed = links_.get_feed(shard);
    return feed.is_silent || !is_current(shard) || now < feed.import_warning_end_time;
  });
}

bool FeedPositions::has_lost_position(std::span<const ShardId> shards) const {
  return std::ranges::any_of(shards, [&](ShardId shard) {
    const auto position = client_positions_.find(shard);
    if (position == client_positions_.end()) return false;
    const auto [index, term] = position->second;
    return index > links_.get_feed(shard).find_surviving_index(term).value_or(index);
  });
}

void FeedPositions::erase_reached_positions() {
  std::erase_if(client_positions_, [&](const auto& entry) { return is_reached(entry.first); });
}

void FeedPositions::write_withheld_areas(std::span<const ShardId> shards,
                                         std::span<const ShardId> awaited_shards,
                                         const FramePlan& plan, proto::Frame& frame) {
  if (plan.is_first_frame) withheld_shards_.assign(shards.begin(), shards.end());
  if (plan.is_first_frame || plan.has_tile_updates) {
    std::erase_if(withheld_shards_, [&](ShardId shard) {
      return std::ranges::count(shards, shard) == 0 ||
             (is_current(shard) && std::ranges::count(awaited_shards, shard) == 0);
    });
  }
  // A shard keeps a group up to handoff_margin beyond its district, and seals it at the next step.
  const auto move_bound = [](std::int32_t bound, int direction) {
    return static_cast<std::int32_t>(
        std::clamp<std::int64_t>(bound + direction * (2 * handoff_margin), INT32_MIN, INT32_MAX));
  };
  for (const ShardId shard : withheld_shards_) {
    const Rectangle area = get_district_area(links_.get_layout(), shard);
    *frame.add_withheld_areas() =
        to_proto(Rectangle{move_bound(area.min_x, -1), move_bound(area.min_y, -1),
                           move_bound(area.max_x, 1), move_bound(area.max_y, 1)});
  }
}

void FeedPositions::write_positions(std::span<const ShardId> shards, proto::Frame& frame) {
  frame.set_index(to_number(get_position(ShardId{})));
  write_term(ShardId{}, frame);
  for (const ShardId shard : shards) {
    if (links_.get_feed(shard).is_silent) frame.set_is_view_stalled(true);
    if (shard == ShardId{}) continue;
    write_term(shard, frame);
    proto::ShardPosition& position = *frame.add_positions();
    position.set_shard(to_number(shard));
    position.set_index(to_number(get_position(shard)));
  }
}

// Until its position is reached, the frame repeats the client's index, which has the client's term.
void FeedPositions::write_term(ShardId shard, proto::Frame& frame) {
  const Term term = links_.get_term(shard);
  if (term == Term{} || !is_reached(shard) || std::exchange(sent_terms_[shard], term) == term)
    return;
  proto::ShardTerm& message = *frame.add_shard_terms();
  message.set_shard(to_number(shard));
  message.set_term(to_number(term));
}

bool FeedPositions::is_current(ShardId shard) const {
  return is_reached(shard) &&
         (!links_.has_districts() || links_.get_feed(shard).confirmed_time >= start_time_);
}

bool FeedPositions::is_copy_recent(ObjectIndex index) const {
  const OriginTable& store = world_.get_origins();
  if (const std::optional<ShardId> source = store.get_source(index)) return is_current(*source);
  const OriginTable::Departure& departure = store.get_departure(index);
  return is_current(departure.destination) &&
         links_.get_feed(departure.destination).lacks_import(departure.source, departure.sequence);
}

LogIndex FeedPositions::get_position(ShardId shard) const {
  return is_reached(shard) ? links_.get_index(shard) : client_positions_.at(shard).index;
}

}  // namespace nimbara::gateway
