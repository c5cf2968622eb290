// The tiles that one client has, and its snapshot of each.
#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/view/feed_positions.h"
#include "gateway/view/view_workspace.h"

namespace nimbara::gateway {

// A viewer that is this far from the client's viewpoint needs a new one. It is below the margin of
// the exit radius, so no object in range leaves the view. In view units.
inline constexpr auto max_viewer_displacement = static_cast<float>(8 * view_units_per_meter);
// A tile stays in a view up to this far beyond the exit radius. In view units.
inline constexpr auto tile_keep_margin = static_cast<float>(4 * view_units_per_meter);

// The inputs of one frame.
struct FrameScope {
  // Returns whether `tile` may have an object within its tier's exit radius plus `margin`.
  [[nodiscard]] bool is_in_range(const TileKey& tile, float margin = 0) const {
    return tile.intersects_circle(instance, center, get_range(tile).radius + margin);
  }
  // Apart from the own group, the client gets no state of `tile` outside the result.
  [[nodiscard]] ViewRange get_range(const TileKey& tile) const {
    return {viewpoint, policy.get_tier(tile.is_coarse).exit_radius};
  }
  // For an object that the client lacks. The session has checked the tick of its character.
  [[nodiscard]] bool can_enter_view(ObjectIndex index) const {
    return index == character || positions.is_copy_recent(index);
  }

  ViewWorkspace& workspace;
  const ViewPolicy& policy;
  const FeedPositions& positions;
  ObjectIndex character = 0;
  ObjectIndex viewer = 0;  // The character, or the one that it spectates.
  InstanceId instance{};
  Vector3 center;     // In view units.
  Vector3 viewpoint;  // From which the client measures in this frame. In view units.
  std::span<const ObjectIndex> own_group;  // Includes `viewer`.
  WithheldObjects withheld;
  std::uint32_t period_count = 1;  // Since the view's previous near set.
};

struct ViewedTile {
  [[nodiscard]] FilteredSnapshot get_filtered_base() const { return {*base, distant_elements}; }

  Tile* tile = nullptr;  // Null if the tile number is unused.
  SnapshotPointer base;
  ElementSet distant_elements;  // The elements of `base` that the client lacks.
};

// A round passes a session through these while it writes the frames of earlier ones. A stage reads
// only what the previous one has loaded, so the cache misses of several sessions overlap.
enum class PrefetchStage : std::uint8_t { tables, headers, contents };

class BaseLayer {
 public:
  struct NearTile {
    TileKey key;
    std::uint32_t number = 0;
    Tile* tile = nullptr;
  };

  explicit BaseLayer(TileProxy& table) : table_(table) {}
  ~BaseLayer();
  BaseLayer(const BaseLayer&) = delete;
  BaseLayer& operator=(const BaseLayer&) = delete;

  // Without `has_tile_updates`, only those of the near set.
  void prefetch_tiles(PrefetchStage stage, bool has_tile_updates) const;
  // Adds and drops tiles, and writes the update of each.
  void write_updates(const FrameScope& scope, const FramePlan& plan);
  // Drops the tiles and the loose objects that a teleport has left behind, for a frame without
  // updates.
  void drop_distant_tiles(const FrameScope& scope);
  // The next two add tiles between two updates, with empty bases.
  void add_new_near_tiles(const FrameScope& scope);
  // Returns the tile's number, or nothing if the view lacks it and it is out of range.
  [[nodiscard]] std::optional<std::uint32_t> open_tile(const FrameScope& scope, Tile& tile);

  [[nodiscard]] RoundNumber get_update_round() const { return update_round_; }
  [[nodiscard]] const ViewedTile& get_tile(std::uint32_t number) const { return tiles_[number]; }
  // Returns the tiles that may have a part of the near set until the next updates.
  [[nodiscard]] std::span<const NearTile> get_near_tiles() const {
    return {near_tiles_.data(), near_tiles_.size()};
  }
  // Includes the objects that are in a tile of the view, but beyond its radius.
  [[nodiscard]] std::size_t count_objects() const;
  // Likewise, in get_near_tiles.
  [[nodiscard]] std::size_t count_near_objects() const;
  // It searches every member.
  [[nodiscard]] bool has_object(ObjectId id) const;

  // For an object that gets a state outside its tile. The client keeps it until its removal
  // section, or until it has entered a tile.
  void add_loose_object(ObjectId id);
  // Removes the loose objects that are no longer visible.
  void write_loose_removals(ByteBuffer& output);

 private:
  template <typename Visitor>
  void visit_object_ids(Visitor visit) const;
  [[nodiscard]] bool has_tile(const Tile& tile) const;
  void add_tile(const FrameScope& scope, Tile& tile);
  void add_tiles(const FrameScope& scope);
  void write_update(const FrameScope& scope, std::uint32_t number,
                    const std::optional<HashSet<ObjectId>>& known_ids);
  // Takes the frozen objects out of the client's base, and makes them loose.
  void detach_frozen_objects(const FrameScope& scope, std::uint32_t number);
  void settle_loose_objects(const FrameScope& scope);

  TileProxy& table_;
  RoundNumber update_round_ = 0;   // The round of the latest write_updates.
  std::vector<ViewedTile> tiles_;  // By tile number.
  std::vector<std::uint32_t> unused_numbers_;
  boost::container::small_vector<NearTile, 12> near_tiles_;
  std::vector<ObjectId> loose_ids_;  // Ascending.
};

}  // namespace nimbara::gateway
