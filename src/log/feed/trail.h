// One character's recent positions, at about 12 bytes each.
#pragma once

#include <array>
#include <list>
#include <optional>
#include <vector>

#include "core/geometry.h"
#include "core/ids.h"

namespace nimbara::shard {

struct TrailSample {
  std::int64_t world_time_us = 0;
  Epoch epoch{};
  InstanceId instance{};
  std::optional<Vector3> position;      // Absent while the character is offline.
  std::optional<ShardId> source_shard;  // Present for an import.
  LogIndex index{};                     // The event index of its record.
  bool operator==(const TrailSample&) const = default;
};

class Trail {
 public:
  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }
  [[nodiscard]] const TrailSample& get_last_sample() const { return last_sample_; }
  // Oldest first.
  [[nodiscard]] std::vector<TrailSample> decode_samples() const;

  // Starts loading what add_sample writes. Unless it is inlined early, GCC drops the call.
  [[gnu::always_inline]] void prefetch_end() const {
    __builtin_prefetch(&blocks_.back().end_index, 1);
    __builtin_prefetch(blocks_.back().deltas.data() + end_index_, 1);
    __builtin_prefetch(blocks_.back().index_deltas.data() + end_index_, 1);
  }
  void add_sample(const TrailSample& sample);
  // Removes the oldest sample as long as its successor is not after `time_us`.
  void expire_samples(std::int64_t time_us);

 private:
  // From the previous sample, which has the same epoch and instance.
  struct Delta {
    std::int64_t time_us : 19;
    std::int64_t x : 15;
    std::int64_t y : 15;
    std::int64_t z : 15;
  };
  struct Block {
    TrailSample first_sample;
    std::uint8_t begin_index = 0;
    std::uint8_t end_index = 0;
    std::array<Delta, 31> deltas;
    std::array<std::uint16_t, 31> index_deltas;  // Parallel to `deltas`.
  };

  [[nodiscard]] static TrailSample apply_delta(const TrailSample& sample, const Block& block,
                                               std::size_t delta_index);
  [[nodiscard]] bool try_add_delta(const TrailSample& sample);

  std::list<Block> blocks_;
  TrailSample last_sample_;
  std::uint8_t end_index_ = 0;  // That of the last block, whose load would miss the cache.
};

}  // namespace nimbara::shard
