// Decides which elements of a tile are out of a client's range. The client gets no state of those.
#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/proxy/tile_proxy.h"

namespace nimbara::gateway {

class ElementSet {
 public:
  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }
  // Returns the mask of the block that has `element`.
  [[nodiscard]] ElementMask get_block(std::size_t element) const {
    const std::size_t block = element / block_element_count;
    return block < blocks_.size() ? blocks_[block] : 0;
  }
  [[nodiscard]] bool contains(std::size_t element) const {
    return (get_block(element) >> element % block_element_count & 1U) != 0;
  }
  // `first_element` starts a block, and must exceed that of the previous call.
  void append_block(std::size_t first_element, ElementMask mask) {
    if (mask == 0) return;
    blocks_.resize(first_element / block_element_count);
    blocks_.push_back(mask);
  }
  bool operator==(const ElementSet&) const = default;

 private:
  boost::container::small_vector<ElementMask, 2> blocks_;  // The last one is not 0.
};

// In view units.
struct ViewRange {
  [[nodiscard]] bool contains(Vector3 position) const {
    const auto square = [](double value) { return value * value; };
    return square(position.x - center.x) + square(position.y - center.y) +
               square(position.z - center.z) <=
           square(radius);
  }

  Vector3 center;
  float radius = 0;
};

// Returns the used elements of `snapshot` whose position is outside `range`.
[[nodiscard]] ElementSet collect_distant_elements(const TileSnapshot& snapshot,
                                                  const ViewRange& range);
// Returns whether an element is outside `range` in `base`, and inside it in `tile`.
[[nodiscard]] bool has_element_entered(const TileSnapshot& base, const Tile& tile,
                                       const TileProxy& tiles, const ViewRange& range);

}  // namespace nimbara::gateway
