// Copies a store's elements in slices, so that a checkpoint pauses the replica only briefly.
#pragma once

#include "objects/object_store.h"

namespace nimbara {

// The slices pay for the reference counts of Object::data. The last call
// copies only the elements that have changed meanwhile, and the columns of the motion blocks.
class SnapshotBuffer {
 public:
  static constexpr std::size_t slice_element_count = 2'048;

  // Takes the page faults of a copy of `element_count` elements. It is optional, and any thread may
  // call it before the first slice.
  void map_pages(std::size_t element_count);
  // Copies the next slice. Returns true once the rest is no longer than that. A store can serve
  // only one buffer at a time, until its finish_copy.
  [[nodiscard]] bool copy_slice(const ObjectStore& store);
  // Returns the present elements of `store`, which may have replaced the one of the slices. Their
  // motion is outdated until write_motion.
  [[nodiscard]] std::vector<Object> finish_copy(const ObjectStore& store);
  // Any thread may call it, with the result of finish_copy.
  void write_motion(std::span<Object> objects) const;

 private:
  struct BlockHeader {
    Tick tick{};
    std::uint32_t step_count = 0;
    std::size_t byte_count = 0;
  };

  void copy_changed_elements(const ObjectStore& store, const std::vector<bool>& changed_flags);
  void copy_blocks(std::span<const MotionBlock> blocks);

  std::vector<Object> objects_;
  std::vector<BlockHeader> headers_;
  std::vector<std::byte> block_bytes_;  // MotionBlock::bytes of all blocks.
};

}  // namespace nimbara
