// The mirror at one moment. Any number of threads read it while the mirror changes.
#pragma once

#include <memory>
#include <vector>

#include "gateway/mirror/divided_links.h"
#include "gateway/mirror/door_index.h"
#include "gateway/mirror/former_link_table.h"
#include "gateway/mirror/group_table.h"
#include "gateway/mirror/object_table.h"
#include "gateway/mirror/tile_directory.h"
#include "log_client/origin_table.h"

namespace nimbara::gateway {

struct WorldVersion {
  RoundNumber round_number = 0;
  std::uint32_t period = 0;      // That of the latest changes.
  bool is_period_ended = false;  // No later change belongs to `period`.
  bool has_postures = false;
  ObjectTable store;
  OriginTable origins;
  std::vector<boost::intrusive_ptr<const TileContent>> tiles;  // By TileIndex.
  std::vector<TilePlacement> placements;                       // By ObjectIndex.
  std::vector<SliceClock> clocks;                              // For StoredState::evaluate_state.
  TileDirectory tile_directory;
  std::vector<NewTile> new_tiles;  // Those of the last max_period_count periods, oldest first.
  GroupTable groups;
  std::vector<DividedLink> divided_links;
  FormerLinkTable former_links;
  DoorIndex doors;
  std::vector<ObjectIndex> departed_roots;  // Visible, and without a source.
  // The followed holders of which the shard that created them has no trace. Ascending.
  std::vector<ObjectId> nonexistent_ids;
};

}  // namespace nimbara::gateway
