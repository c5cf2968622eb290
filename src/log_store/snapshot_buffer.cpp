#include "log_store/snapshot_buffer.h"

#include "objects/data_prefetch.h"

namespace nimbara {
namespace {

constexpr std::size_t growth_divisor = 8;
constexpr std::size_t block_prefetch_distance = 4;
constexpr std::size_t element_prefetch_distance = 16;

}  // namespace

void SnapshotBuffer::map_pages(std::size_t element_count) {
  const std::size_t capacity = element_count + element_count / growth_divisor;
  objects_.reserve(capacity);
  objects_.resize(element_count);
  objects_.clear();
  // Blocks have unused positions, but not all objects move.
  block_bytes_.reserve(2 * capacity * MotionBlock::row_byte_count);
  block_bytes_.resize(capacity * MotionBlock::row_byte_count);
  block_bytes_.clear();
}

bool SnapshotBuffer::copy_slice(const ObjectStore& store) {
  const std::size_t element_count = store.get_element_count();
  const auto begin_index = static_cast<ObjectIndex>(objects_.size());
  const std::size_t end_index = begin_index + slice_element_count;
  if (end_index >= element_count) return true;
  if (objects_.empty()) store.start_change_tracking();
  for (ObjectIndex index = begin_index; index < end_index; ++index)
    prefetch_data_copy(store.get_stale_element(index));
  for (ObjectIndex index = begin_index; index < end_index; ++index)
    objects_.push_back(store.get_stale_element(index));
  return false;
}

std::vector<Object> SnapshotBuffer::finish_copy(const ObjectStore& store) {
  if (const std::optional<std::vector<bool>> changed_flags = store.take_changed_flags()) {
    objects_.resize(std::min(objects_.size(), changed_flags->size()));
    copy_changed_elements(store, *changed_flags);
  } else {
    objects_.clear();
  }
  while (objects_.size() < store.get_element_count())
    objects_.push_back(store.get_stale_element(static_cast<ObjectIndex>(objects_.size())));
  copy_blocks(store.get_motion_blocks().get_blocks());
  return std::move(objects_);
}

void SnapshotBuffer::write_motion(std::span<Object> objects) const {
  MotionBlock block;
  std::size_t offset = 0;
  for (const BlockHeader& header : headers_) {
    block.tick = header.tick;
    block.step_count = header.step_count;
    const std::span bytes = std::span(block_bytes_).subspan(offset, header.byte_count);
    block.bytes.assign(bytes.begin(), bytes.end());
    block.write_members(objects);
    offset += header.byte_count;
  }
}

void SnapshotBuffer::copy_changed_elements(const ObjectStore& store,
                                           const std::vector<bool>& changed_flags) {
  std::vector<ObjectIndex> indexes;
  for (ObjectIndex index = 0; index < objects_.size(); ++index) {
    if (changed_flags[index]) indexes.push_back(index);
  }
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    const ObjectIndex upcoming =
        indexes[std::min(position + element_prefetch_distance, indexes.size() - 1)];
    prefetch_range(std::span(&store.get_stale_element(upcoming), 1));
    prefetch_range(std::span(&objects_[upcoming], 1));
    objects_[indexes[position]] = store.get_stale_element(indexes[position]);
  }
}

void SnapshotBuffer::copy_blocks(std::span<const MotionBlock> blocks) {
  std::size_t byte_count = 0;
  for (const MotionBlock& block : blocks) byte_count += block.bytes.size();
  block_bytes_.reserve(byte_count);
  headers_.reserve(blocks.size());
  for (std::size_t number = 0; number < blocks.size(); ++number) {
    const MotionBlock& upcoming =
        blocks[std::min(number + block_prefetch_distance, blocks.size() - 1)];
    prefetch_range(upcoming.bytes);
    const MotionBlock& block = blocks[number];
    headers_.push_back({block.tick, block.step_count, block.bytes.size()});
    block_bytes_.insert(block_bytes_.end(), block.bytes.begin(), block.bytes.end());
  }
}

}  // namespace nimbara
