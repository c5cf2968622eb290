#include "log/feed/feed_history.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

// A longer gap between two records is an outage, after which the history is needed most.
constexpr std::int64_t max_counted_gap_us = 100'000;

}  // namespace

void FeedHistory::append_entry(std::shared_ptr<const FeedEntry> entry) {
  const std::int64_t previous_time_us =
      elements_.empty() ? start_world_time_us_ : elements_.back().entry->header.world_time_us();
  const std::int64_t gap_us = std::max<std::int64_t>(entry->header.world_time_us(), 0) -
                              std::max<std::int64_t>(previous_time_us, 0);
  time_ += std::chrono::microseconds{std::clamp<std::int64_t>(gap_us, 0, max_counted_gap_us)};
  byte_count_ += entry->byte_count;
  elements_.push_back({std::move(entry), time_});
  while (!elements_.empty() && (byte_count_ > max_feed_history_byte_count ||
                                time_ - elements_.front().time > feed_history_retention)) {
    const FeedEntry& oldest = *elements_.front().entry;
    start_index_ = oldest.get_index();
    start_world_time_us_ = oldest.header.world_time_us();
    byte_count_ -= oldest.byte_count;
    elements_.pop_front();
  }
}

std::ranges::subrange<std::deque<FeedHistory::Element>::const_iterator>
FeedHistory::get_entries_after(LogIndex index) const {
  const auto get_index = [](const Element& element) { return element.entry->get_index(); };
  return {std::ranges::upper_bound(elements_, index, {}, get_index), elements_.end()};
}

std::int64_t FeedHistory::get_world_time_us(LogIndex index) const {
  const auto next = get_entries_after(index).begin();
  return next == elements_.begin() ? start_world_time_us_
                                   : std::prev(next)->entry->header.world_time_us();
}

}  // namespace nimbara::shard
