// The world clock as a replica keeps it, which is the monotonic clock plus an offset, and its
// vector clock of the shards' logs.
#pragma once

#include <span>
#include <vector>

#include "coordinator/windowed_maximum.h"

namespace nimbara::shard {

// A follower estimates the leader's offset, so that the slots keep their phase when it takes over.
class LeaderClock {
 public:
  // Each record bounds the offset from below, with an error of its commit delay. The window lets
  // the estimate follow a leader whose clock is slower.
  void observe_record(Instant now, std::int64_t world_time_us) {
    estimates_.add_sample(now, compute_offset(now, world_time_us));
  }

  // Fixes the offset; the world time continues from `last_world_time_us` or later.
  void start_leading(Instant now, std::int64_t last_world_time_us) {
    const Duration min_offset = compute_offset(now, last_world_time_us);
    offset_ = std::max(min_offset, estimates_.get_maximum().value_or(min_offset));
    estimates_ = coordinator::WindowedMaximum{estimate_window};
    known_indexes_.clear();  // A known index proves that `offset_` has followed that shard's.
    estimates_.add_sample(now, offset_);
  }

  // Moves the world time forward to `world_time_us`, unless it is there already. Another leader's
  // time is a lower bound by the time it arrives, so two leaders never push each other ahead.
  void advance_to(Instant now, std::int64_t world_time_us) {
    if (compute_offset(now, world_time_us) <= offset_) return;
    offset_ = compute_offset(now, world_time_us);
    estimates_.add_sample(now, offset_);
  }

  // `indexes` has a saved event index for each shard.
  void merge_known_indexes(std::span<const std::uint64_t> indexes) {
    known_indexes_.resize(std::max(known_indexes_.size(), indexes.size()));
    for (std::size_t shard = 0; shard < indexes.size(); ++shard)
      known_indexes_[shard] = std::max(known_indexes_[shard], indexes[shard]);
  }
  [[nodiscard]] const std::vector<std::uint64_t>& get_known_indexes() const {
    return known_indexes_;
  }

  // These two are valid after start_leading.
  [[nodiscard]] Duration get_offset() const { return offset_; }
  [[nodiscard]] std::int64_t get_world_time_us(Instant now) const {
    return to_microseconds(now.time_since_epoch() + offset_);
  }

 private:
  static constexpr Duration estimate_window = 2s;

  [[nodiscard]] static Duration compute_offset(Instant now, std::int64_t world_time_us) {
    return std::chrono::microseconds{world_time_us} - now.time_since_epoch();
  }

  coordinator::WindowedMaximum estimates_{estimate_window};
  Duration offset_{};
  std::vector<std::uint64_t> known_indexes_;
};

}  // namespace nimbara::shard
