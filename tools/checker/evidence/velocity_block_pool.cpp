#include "tools/checker/evidence/velocity_block_pool.h"

namespace nimbara::bench {
namespace {

constexpr std::size_t chunk_block_count = 2 * huge_page_byte_count / sizeof(VelocityBlock);

}  // namespace

VelocityBlock& VelocityBlockPool::allocate_block() {
  if (chunks_.empty() || used_block_count_ == chunk_block_count) {
    chunks_.emplace_back(chunk_block_count);
    used_block_count_ = 0;
  }
  return chunks_.back()[used_block_count_++];
}

}  // namespace nimbara::bench
