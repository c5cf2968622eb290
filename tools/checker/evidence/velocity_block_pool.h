// Storage for the velocities of steering runs.
#pragma once

#include <array>
#include <cstdint>

#include "tools/checker/evidence/huge_page_vector.h"

namespace nimbara::bench {

struct HorizontalVelocity {
  std::int16_t x = 0;
  std::int16_t y = 0;
};

// The velocities of a steering run's versions after its first.
using VelocityBlock = std::array<HorizontalVelocity, 48>;

class VelocityBlockPool {
 public:
  // The block keeps its address.
  [[nodiscard]] VelocityBlock& allocate_block();

 private:
  std::vector<HugePageVector<VelocityBlock>> chunks_;
  std::size_t used_block_count_ = 0;  // In the last chunk.
};

}  // namespace nimbara::bench
