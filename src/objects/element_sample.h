// A stratified sample of a store's dense array: one element out of each `stride` consecutive ones.
#pragma once

#include <algorithm>

#include "objects/object_store.h"

namespace nimbara {

// The same elements are chosen each time, so an estimate changes only if they do.
class ElementSample {
 public:
  ElementSample() = default;
  // The sample has fewer than twice `min_sample_count` elements, and all of a smaller array.
  ElementSample(std::size_t element_count, std::size_t min_sample_count)
      : stride_(std::max<std::size_t>(element_count / min_sample_count, 1)),
        sample_count_(element_count / stride_) {}

  [[nodiscard]] std::size_t get_stride() const { return stride_; }
  [[nodiscard]] std::size_t get_sample_count() const { return sample_count_; }
  // Visits the samples with an index from `begin` to before `end`.
  template <typename Visitor>
  void visit_objects(const ObjectStore& store, std::size_t begin, std::size_t end,
                     Visitor visit) const {
    std::vector<ObjectIndex> indexes;
    while (begin < end) {
      indexes.clear();
      while (begin < end && indexes.size() < prefetch_count)
        indexes.push_back(get_element_index(begin++));
      store.prefetch_elements(indexes);
      for (const ObjectIndex index : indexes) visit(store.get_element(index));
    }
  }

 private:
  static constexpr std::size_t prefetch_count = 256;

  // The offset in the stratum is a hash, because a world's objects repeat in regular patterns.
  [[nodiscard]] ObjectIndex get_element_index(std::size_t sample_index) const {
    std::uint64_t hash = sample_index * std::uint64_t{0x9E37'79B9'7F4A'7C15};
    hash = (hash ^ (hash >> 32U)) * std::uint64_t{0x9E37'79B9'7F4A'7C15};
    return static_cast<ObjectIndex>(sample_index * stride_ + (((hash >> 32U) * stride_) >> 32U));
  }

  std::size_t stride_ = 1;
  std::size_t sample_count_ = 0;
};

}  // namespace nimbara
