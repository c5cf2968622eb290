// Storage for the velocities of steering runs.
#pragma once

#include <array>
#include <cstdint>
#include <future>

#include "tools/checker/evidence/huge_page_vector.h"

namespace nimbara::bench {

struct HorizontalVelocity {
  std::int16_t x = 0;
  std::int16_t y = 0;
};

// The velocities of a steering run's versions after its first.
using VelocityBlock = std::array<HorizontalVelocity, 48>;

// Once its first chunk is full, another thread takes the page faults of each next chunk in advance.
class VelocityBlockPool {
 public:
  // The block keeps its address.
  [[nodiscard]] VelocityBlock& allocate_block();

 private:
  using Chunk = HugePageVector<VelocityBlock>;

  void add_chunk();

  std::vector<Chunk> chunks_;
  std::size_t used_block_count_ = 0;  // Of the last chunk.
  std::future<Chunk> next_chunk_;
};

}  // namespace nimbara::bench
