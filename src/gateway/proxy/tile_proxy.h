// A worker's handles of the mirror's tiles, and immutable snapshots of them. A client's state of a
// tile is a pointer to a snapshot.
#pragma once

#include <memory>
#include <optional>

#include "gateway/mirror/world_version.h"

namespace nimbara::gateway {

struct TileSnapshot : boost::intrusive_ref_counter<TileSnapshot, boost::thread_unsafe_counter> {
  struct Bounds {
    Vector3 low;
    Vector3 high;
  };

  TileSnapshot(boost::intrusive_ptr<const MemberList> list,
               std::vector<ElementState> element_states)
      : member_list(std::move(list)), states(std::move(element_states)) {}

  [[nodiscard]] std::span<const TileMember> get_members() const { return member_list->members; }
  // Returns whether `element` has the member and the details of `state`. It reads no member.
  [[nodiscard]] bool has_version_of(const auto& state, std::size_t element) const {
    return state.get_version() == (element < states.size() ? states[element].get_version() : 0);
  }
  [[nodiscard]] bool has_member(const TileMember& member, std::size_t element) const {
    return element < states.size() && member.continues(get_members()[element]);
  }

  // These two belong to the TileEncoder.
  mutable std::uint32_t cache_index = 0;
  mutable std::uint64_t cache_round = 0;
  boost::intrusive_ptr<const MemberList> member_list;
  std::vector<ElementState> states;
  mutable std::optional<Bounds> bounds;  // The cache of collect_distant_elements.
};
using SnapshotPointer = boost::intrusive_ptr<const TileSnapshot>;

struct alignas(64) Tile {
  [[nodiscard]] std::span<const TileMember> get_members() const { return member_list->members; }

  TileKey key;
  std::uint32_t view_count = 0;
  // These four are those of the present version, and empty if it lacks the tile.
  std::span<const StoredState> states;
  const MemberList* member_list = nullptr;
  RoundNumber removal_round = 0;
  std::uint32_t object_count = 0;
  bool has_changed = true;         // Since `snapshot`, apart from the steps of uniform elements.
  SnapshotPointer snapshot;        // The latest one.
  RoundNumber snapshot_round = 0;  // The latest one in which `snapshot` was current.
  std::uint32_t snapshot_step_count = 0;  // The sum over its uniform elements' clocks.
  // Each of these belongs to the named class, which validates it.
  std::uint32_t base_layer_number = 0;
  std::uint32_t near_selector_index = 0;
};

struct TileLocation {
  Tile* tile = nullptr;  // Null if the object is invisible.
  std::uint32_t element = 0;
};

// A Tile keeps its address while it is held, and otherwise at least until the next install_version.
class TileProxy {
 public:
  // `version` must exist until the next call has returned.
  void install_version(const WorldVersion& version);

  [[nodiscard]] RoundNumber get_round_number() const { return version_->round_number; }
  [[nodiscard]] bool has_postures() const { return version_->has_postures; }
  [[nodiscard]] const std::vector<NewTile>& get_new_tiles() const { return version_->new_tiles; }
  [[nodiscard]] TileLocation get_location(ObjectIndex index) {
    const auto [tile, element] = version_->placements[index];
    return {tile == absent_tile_index ? nullptr : &open_tile(tile), element};
  }
  [[nodiscard]] TileLocation find_location(ObjectId id) {
    const ObjectIndex index = version_->store.find_index(id);
    return index == absent_object_index ? TileLocation{} : get_location(index);
  }
  // Returns null unless the tile has an object.
  [[nodiscard]] Tile* find_tile(const TileKey& key);
  // Appends the tiles of one layer that have an object, and intersect a circle in view units.
  void collect_tiles(bool is_coarse, InstanceId instance, Vector3 center, float radius,
                     std::vector<Tile*>& tiles);

  static void hold_tile(Tile& tile) { ++tile.view_count; }
  static void release_tile(Tile& tile) { --tile.view_count; }
  // For StoredState::evaluate_state.
  [[nodiscard]] const SliceClock* get_clocks() const { return clocks_.data(); }
  [[nodiscard]] ElementState get_state(const Tile& tile, std::uint32_t element) const {
    return tile.states[element].evaluate_state(get_clocks());
  }
  const SnapshotPointer& take_snapshot(Tile& tile) const {
    if (tile.snapshot_round != get_round_number()) renew_snapshot(tile);
    return tile.snapshot;
  }

 private:
  [[nodiscard]] Tile& open_tile(TileIndex index) {
    Tile* tile = tiles_[index].get();
    return tile != nullptr ? *tile : add_tile(index);
  }
  Tile& add_tile(TileIndex index);
  void update_tile(TileIndex index);
  // Moves the tiles that have objects again from empty_tiles_ to tiles_.
  void reopen_empty_tiles();
  void discard_unheld_tiles();
  void renew_snapshot(Tile& tile) const;

  const WorldVersion* version_ = nullptr;
  std::vector<SliceClock> clocks_;            // A copy, whose random reads hit this thread's cache.
  std::vector<std::unique_ptr<Tile>> tiles_;  // By TileIndex. Null until it is opened.
  std::vector<std::unique_ptr<Tile>> empty_tiles_;  // Those that the version lacks.
  std::vector<TileIndex> changed_indexes_;
  std::vector<TileIndex> collected_indexes_;
  boost::intrusive_ptr<MemberList> empty_list_ = new MemberList;
};

}  // namespace nimbara::gateway
