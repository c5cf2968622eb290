// The tiles that have a visible object or belong to a view. An object that no view needs costs only
// the check of its tile at each step.
#pragma once

#include <array>

#include "gateway/mirror/field_filter.h"
#include "gateway/mirror/tile.h"

namespace nimbara::gateway {

class TileTable {
 public:
  struct NewTile {
    TileKey key;
    std::uint32_t period = 0;  // In which it got its first object.
  };

  TileTable(const ObjectStore& store, const FieldFilter& field_filter)
      : store_(store), field_filter_(field_filter) {}

  void record_steps(std::span<const ObjectIndex> indexes, Slot slot);
  // Call it after record_steps, for the objects whose steps have applied a move.
  void record_moves(std::span<const ObjectIndex> indexes);
  // For any other change of an object, or of its filtered state.
  void record_change(ObjectIndex index);
  void remove_object(ObjectIndex index);
  // Moves the changed objects to their tiles. The store must not change until the round has ended.
  void begin_round();
  // Returns the period of the latest changes, for ElementState::get_change_age. With `ends_period`,
  // later changes belong to the next one.
  std::uint32_t publish_period(bool ends_period);

  // The remaining methods, apart from release_tile, are valid during a round.
  [[nodiscard]] RoundNumber get_round_number() const { return round_number_; }
  // Returns false until an object has had a posture other than the default.
  [[nodiscard]] bool has_postures() const { return has_postures_; }
  [[nodiscard]] TileLocation get_location(ObjectIndex index) const {
    return {placements_[index].tile, placements_[index].element};
  }
  [[nodiscard]] TileLocation find_location(ObjectId id) const {
    const ObjectIndex index = store_.find_index(id);
    return index == absent_object_index ? TileLocation{} : get_location(index);
  }
  // For a visible object, also in a tile that is not held.
  [[nodiscard]] ElementState read_state(ObjectIndex index) const;
  // Returns those of the last max_period_count periods, oldest first.
  [[nodiscard]] const std::vector<NewTile>& get_new_tiles() const { return new_tiles_; }
  [[nodiscard]] Tile* find_tile(const TileKey& key) const;
  // A tile keeps its address, and has current states, while it is held.
  void hold_tile(Tile& tile);
  void release_tile(Tile& tile);
  // Appends the existing tiles of one layer that intersect a circle in view units.
  void collect_tiles(bool is_coarse, InstanceId instance, Vector3 center, float radius,
                     std::vector<Tile*>& tiles) const;

  // For a held tile.
  static const SnapshotPointer& take_snapshot(Tile& tile) {
    if (!std::exchange(tile.is_snapshot_current, true))
      tile.snapshot = new TileSnapshot(tile.member_list, tile.states);
    return tile.snapshot;
  }

 private:
  static constexpr int region_shift = 3;  // A region is 8 by 8 tiles.
  struct Region {
    std::uint64_t existing_tiles = 0;
    std::array<std::unique_ptr<Tile>, 64> tiles;
  };
  struct Placement {
    Tile* tile = nullptr;
    std::uint32_t element = 0;
    bool is_changed = false;
  };

  [[nodiscard]] static TileKey get_region_key(const TileKey& key);
  [[nodiscard]] static std::uint32_t get_region_index(const TileKey& key);
  [[nodiscard]] Tile& open_tile(const TileKey& key);
  void place_object(ObjectIndex index);
  // Returns false if no row can describe the object's change.
  [[nodiscard]] bool update_member(ObjectIndex index);
  void occupy_element(Tile& tile, TileMember member);
  TileMember vacate_element(ObjectIndex index);
  // Compacts a sparse tile, and frees one without objects and views.
  void shrink_tile(Tile& tile);
  void copy_state(const Object& object, ElementState& state) const;
  [[nodiscard]] std::uint32_t make_version() { return last_version_ += 2; }  // Never 0.

  const ObjectStore& store_;
  const FieldFilter& field_filter_;
  HashMap<TileKey, std::unique_ptr<Region>> regions_;
  std::vector<Placement> placements_;  // By ObjectIndex.
  std::vector<ObjectIndex> changed_indexes_;
  std::vector<NewTile> new_tiles_;
  RoundNumber round_number_ = 0;
  std::uint32_t period_ = 0;
  std::uint32_t published_period_ = 0;
  std::uint32_t last_version_ = 1;
  bool has_postures_ = false;
};

}  // namespace nimbara::gateway
