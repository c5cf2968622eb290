#include "tools/checker/evidence/velocity_block_pool.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

constexpr std::size_t min_chunk_block_count = 1U << 14U;  // 3 MiB.
constexpr std::size_t max_chunk_block_count = 1U << 19U;

}  // namespace

VelocityBlock& VelocityBlockPool::allocate_block() {
  if (chunks_.empty() || used_block_count_ == chunks_.back().size()) add_chunk();
  return chunks_.back()[used_block_count_++];
}

void VelocityBlockPool::add_chunk() {
  chunks_.push_back(next_chunk_.valid() ? next_chunk_.get() : Chunk(min_chunk_block_count));
  used_block_count_ = 0;
  if (chunks_.size() == 1) return;
  const std::size_t block_count = std::min(2 * chunks_.back().size(), max_chunk_block_count);
  next_chunk_ = std::async(std::launch::async, [block_count] { return Chunk(block_count); });
}

}  // namespace nimbara::bench
