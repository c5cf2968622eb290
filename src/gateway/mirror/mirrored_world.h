// The gateway's copy of the world, with its visible objects grouped in tiles.
#pragma once

#include <vector>

#include "gateway/mirror/door_index.h"
#include "gateway/mirror/field_filter.h"
#include "gateway/mirror/former_link_table.h"
#include "gateway/mirror/group_table.h"
#include "gateway/mirror/tile_table.h"
#include "gateway/upstream/city_mirror.h"

namespace nimbara::gateway {

// A round is one pass over the views. It lasts from begin_round until the mirror next changes.
class MirroredWorld final : private MirrorObserver {
 public:
  explicit MirroredWorld(ShardLinks& links)
      : mirror_(links, *this),
        tiles_(mirror_.get_store(), field_filter_),
        groups_(mirror_.get_store()) {}

  void install_definition(const proto::WorldDefinition& definition);
  // Returns false if the update is ignored.
  bool apply_update(ShardFeed& feed, const proto::FeedUpdate& update);
  // Moves each object to its tile, and completes the groups.
  void begin_round();

  [[nodiscard]] CityMirror& get_mirror() { return mirror_; }
  [[nodiscard]] const CityMirror& get_mirror() const { return mirror_; }
  [[nodiscard]] const ObjectStore& get_store() const { return mirror_.get_store(); }
  [[nodiscard]] TileTable& get_tiles() { return tiles_; }
  [[nodiscard]] const GroupTable& get_groups() const { return groups_; }
  [[nodiscard]] const FormerLinkTable& get_former_links() const { return former_links_; }
  [[nodiscard]] const DoorIndex& get_doors() const { return doors_; }
  [[nodiscard]] bool has_private_state(const Object& holder) const {
    return mirror_.get_merged_store().has_private_state(holder);
  }
  [[nodiscard]] bool has_controller_sections(const Object& root) const {
    return mirror_.get_merged_store().has_controller_sections(root);
  }
  [[nodiscard]] const std::string& get_client_public_state(const Object& object) const {
    return field_filter_.get_filtered_data(object)->public_state();
  }
  [[nodiscard]] const std::shared_ptr<const proto::ObjectData>& get_client_data(
      const Object& object) const {
    return field_filter_.get_filtered_data(object);
  }
  // Changes with the object's data and with the objects that it holds directly.
  [[nodiscard]] std::uint64_t get_holder_revision(const Object& holder) const {
    return holder_revisions_[get_store().get_index(holder)];
  }
  // Changes whenever the mirror sees the root being lent.
  [[nodiscard]] std::uint32_t get_loan_count(const Object& root) const {
    return objects_[get_store().get_index(root)].loan_count;
  }
  // Increases whenever the root's position or instance changes other than by a movement row.
  [[nodiscard]] std::uint32_t get_teleport_count(const Object& root) const {
    return objects_[get_store().get_index(root)].teleport_count;
  }
  // Equal at two times only if the mirror has applied every state of the root between them.
  [[nodiscard]] std::uint64_t get_continuity_id(const Object& root) const {
    return objects_[get_store().get_index(root)].continuity_id;
  }
  // Returns the partition that has saved the root's latest change, or PartitionId{} if unknown.
  [[nodiscard]] PartitionId get_last_partition(const Object& root) const {
    return last_partitions_[get_store().get_index(root)];
  }

 private:
  struct TrackedObject {
    std::uint64_t continuity_id = 0;
    std::uint32_t loan_count = 0;
    std::uint32_t teleport_count = 0;
  };

  void handle_movement(std::span<const ObjectIndex> indexes) override;
  void handle_moves(std::span<const ObjectIndex> indexes) override { tiles_.record_moves(indexes); }
  void handle_upsert(ObjectIndex index, const Object* before) override;
  void handle_removal(ObjectIndex index) override;

  void mark_holder_changed(ObjectId holder);

  CityMirror mirror_;
  FieldFilter field_filter_;
  TileTable tiles_;
  GroupTable groups_;
  FormerLinkTable former_links_;
  DoorIndex doors_;
  // All three by ObjectIndex.
  std::vector<TrackedObject> objects_;
  std::vector<std::uint64_t> holder_revisions_;
  std::vector<PartitionId> last_partitions_;
  std::uint64_t last_holder_revision_ = 0;
  std::uint64_t last_continuity_id_ = 0;
  // The shard of the update that is being applied. Absent for a snapshot, which omits states.
  std::optional<ShardId> incremental_shard_;
  // These describe the batch of that update.
  Slot update_slot_{};
  Tick update_tick_{};
  PartitionId update_partition_{};
};

}  // namespace nimbara::gateway
