// The feed entries of the latest records, from which a subscriber resumes without a snapshot.
#pragma once

#include <deque>
#include <ranges>

#include "core/time.h"
#include "log/feed/feed_entry.h"

namespace nimbara::shard {

inline constexpr Duration feed_history_retention = 1s;  // Measured in world time, without outages.
inline constexpr std::size_t max_feed_history_byte_count = std::size_t{32} << 20U;

class FeedHistory {
 public:
  struct Element {
    std::shared_ptr<const FeedEntry> entry;
    Duration time{};
  };

  // The history starts after the state that `metadata` describes.
  explicit FeedHistory(const ShardMetadata& metadata)
      : start_index_(metadata.index), start_world_time_us_(metadata.world_time_us) {}

  // Call it for every applied record.
  void append_entry(std::shared_ptr<const FeedEntry> entry);

  [[nodiscard]] bool has_entries_after(LogIndex index) const { return index >= start_index_; }
  // These two require has_entries_after(index), and an applied `index`.
  [[nodiscard]] std::ranges::subrange<std::deque<Element>::const_iterator> get_entries_after(
      LogIndex index) const;
  [[nodiscard]] std::int64_t get_world_time_us(LogIndex index) const;

 private:
  std::deque<Element> elements_;
  LogIndex start_index_;
  std::int64_t start_world_time_us_;
  Duration time_{};
  std::size_t byte_count_ = 0;
};

}  // namespace nimbara::shard
