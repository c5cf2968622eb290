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

// What the mirror has observed of one object.
struct ObjectHistory {
  // Changes with the object's data and with the objects that it holds directly.
  std::uint64_t holder_revision = 0;
  // Equal at two times only if the mirror has applied every state of the root between them.
  std::uint64_t continuity_id = 0;
  std::uint32_t loan_count = 0;  // Changes whenever the mirror sees the root being lent.
  // Increases whenever the root's position or instance changes other than by a movement row.
  std::uint32_t teleport_count = 0;
};

struct WorldVersion {
  // What a frame reads of an object, besides the Object itself.
  struct Record {
    ObjectHistory history;
    TilePlacement placement;
    std::shared_ptr<const proto::ObjectData> client_data;  // As FieldFilter::get_filtered_data.
    // False for an NPC pedestrian without a holder topic. Unless it is in a group or has departed,
    // only its tile has its steps.
    bool has_steps = false;
  };

  RoundNumber round_number = 0;
  std::uint32_t period = 0;      // That of the latest changes.
  bool is_period_ended = false;  // No later change belongs to `period`.
  bool has_postures = false;
  ObjectTable store;
  OriginTable origins;
  std::vector<Record> records;  // By ObjectIndex.
  // By ObjectIndex: the partition that has saved the root's latest change, or 0 if it is unknown.
  std::vector<PartitionId> last_partitions;
  std::vector<TileContent> tiles;  // By TileIndex.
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
