// Finds the objects that may be near an observer during a block of rounds.
#pragma once

#include "tools/checker/evidence/timeline.h"

namespace nimbara::bench {

inline constexpr std::size_t rounds_per_block = 32;

class ProximityIndex {
 public:
  // Has the blocks with the rounds that end in `period`.
  explicit ProximityIndex(const Timeline& timeline,
                          const Period& period = {Instant::min(), Instant::max()});

  // Call it once for each observer and each object to be found. Calls for different objects may run
  // concurrently.
  void index_object(ObjectNumber object);

  // Then call this once for each block. Calls for different blocks may run concurrently.
  void sort_block(std::size_t block);
  [[nodiscard]] std::size_t get_first_block() const { return first_block_; }
  [[nodiscard]] std::size_t get_end_block() const { return first_block_ + blocks_.size(); }

  // Returns, in ascending order, a superset of the objects that the view contract puts in the view
  // of `observer`, within max_radius_m, in any round of the block, apart from its group.
  [[nodiscard]] std::vector<ObjectNumber> find_candidates(ObjectNumber observer, std::size_t block,
                                                          double max_radius_m) const;

 private:
  // The horizontal extent of an object's visible positions in one block; empty if it has none.
  struct Bounds {
    std::int32_t min_x = INT32_MAX;
    std::int32_t min_y = INT32_MAX;
    std::int32_t max_x = INT32_MIN;
    std::int32_t max_y = INT32_MIN;
    void include(Vector3 position);
    // The band of min_y, then min_x.
    [[nodiscard]] std::pair<std::int64_t, std::int64_t> get_sort_key() const;
  };

  struct Block {
    std::vector<Bounds> bounds;  // Per object.
    // The visible objects, apart from those that teleport, in ascending order of get_sort_key.
    std::vector<ObjectNumber> narrow_objects;
    std::vector<ObjectNumber> wide_objects;
  };

  const Timeline& timeline_;
  std::size_t first_block_;
  std::vector<Block> blocks_;
  std::vector<std::int32_t> view_radii_;  // Per object, in quanta.
};

[[nodiscard]] double get_max_view_radius_m(const proto::ViewContract& view);

// Players and their vehicles are visible up to far_radius_m.
[[nodiscard]] bool is_visible_from_far(const SavedDetails& details);

}  // namespace nimbara::bench
