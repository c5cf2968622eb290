// The tiles that have a visible object.
#pragma once

#include "gateway/mirror/field_filter.h"
#include "gateway/mirror/tile_directory.h"
#include "gateway/mirror/world_changes.h"

namespace nimbara::gateway {

class TileTable {
 public:
  // It adds its own changes to `changes`, which the caller clears with each version.
  TileTable(const ObjectStore& store, const UniformRows& uniform_rows,
            const FieldFilter& field_filter, WorldChanges& changes)
      : store_(store),
        uniform_rows_(uniform_rows),
        field_filter_(field_filter),
        changes_(changes) {}

  // For UniformRows::Policy. Returns the steps for which `object` stays in its tile.
  [[nodiscard]] static std::uint32_t count_uniform_steps(const Object& object);
  void record_release(ObjectIndex index);

  // It may defer the work until flush_steps, which must precede another `slot` and begin_round.
  void record_steps(std::span<const ObjectIndex> indexes, Slot slot);
  void flush_steps();
  // Call it after record_steps, for the objects whose steps have applied a move.
  void record_moves(std::span<const ObjectIndex> indexes);
  // For any other change of an object, or of its filtered state.
  void record_change(ObjectIndex index);
  void remove_object(ObjectIndex index);
  // Moves the changed objects to their tiles.
  void begin_round();
  // Later changes belong to the next period.
  void end_period();

  [[nodiscard]] RoundNumber get_round_number() const { return round_number_; }
  // Returns the period of the latest changes, for ElementState::get_change_age.
  [[nodiscard]] std::uint32_t get_period() const { return period_; }
  // Returns false until an object has had a posture other than the default.
  [[nodiscard]] bool has_postures() const { return has_postures_; }
  // The remaining methods are valid from begin_round until the store changes.
  [[nodiscard]] TilePlacement get_placement(ObjectIndex index) const {
    return placements_[index].placement;
  }
  // By TileIndex.
  [[nodiscard]] std::span<const boost::intrusive_ptr<TileContent>> get_tiles() const {
    return tiles_;
  }
  [[nodiscard]] const TileDirectory& get_directory() const { return directory_; }
  // Returns those of the last max_period_count periods, oldest first.
  [[nodiscard]] const std::vector<NewTile>& get_new_tiles() const { return new_tiles_; }

 private:
  struct PlacedObject {
    TilePlacement placement;
    bool is_changed = false;
  };

  [[nodiscard]] TileIndex open_tile(const TileKey& key);
  [[nodiscard]] TileContent& edit_tile(TileIndex index);
  // Replaces a content that versions share by a copy.
  void copy_tile(TileIndex index);
  void copy_stepped_tiles();
  void place_object(ObjectIndex index);
  // Returns false if no row can describe the object's change.
  [[nodiscard]] bool update_member(ObjectIndex index);
  void occupy_element(TileIndex tile_index, TileMember member);
  TileMember vacate_element(ObjectIndex index);
  // Compacts a sparse tile, and frees one without objects.
  void shrink_tile(TileIndex tile_index);
  void copy_state(ObjectIndex index, StoredState& state) const;
  [[nodiscard]] std::uint32_t make_version() { return last_version_ += 2; }  // Never 0.

  const ObjectStore& store_;
  const UniformRows& uniform_rows_;
  const FieldFilter& field_filter_;
  WorldChanges& changes_;
  TileDirectory directory_;
  std::vector<boost::intrusive_ptr<TileContent>> tiles_;
  // By TileIndex, the older one first. The two latest versions normally have only the newer one.
  std::vector<std::array<boost::intrusive_ptr<TileContent>, 2>> former_contents_;
  std::vector<TileIndex> unused_indexes_;
  std::vector<TileIndex> copied_indexes_;  // The buffer of copy_stepped_tiles.
  std::vector<PlacedObject> placements_;   // By ObjectIndex.
  std::vector<ObjectIndex> changed_indexes_;
  std::vector<ObjectIndex> stepped_indexes_;  // Since flush_steps.
  Slot step_slot_{};
  std::vector<NewTile> new_tiles_;
  RoundNumber round_number_ = 0;
  std::uint32_t period_ = 0;
  std::uint32_t last_version_ = 1;
  bool has_postures_ = false;
};

}  // namespace nimbara::gateway
