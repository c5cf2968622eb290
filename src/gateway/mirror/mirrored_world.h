// The gateway's copy of the world, with its visible objects grouped in tiles.
#pragma once

#include <vector>

#include "gateway/mirror/field_filter.h"
#include "gateway/mirror/tile_table.h"
#include "gateway/mirror/version_pool.h"
#include "gateway/upstream/city_mirror.h"

namespace nimbara::gateway {

// It belongs to the main thread. Workers read its versions.
class MirroredWorld final : private MirrorObserver, private UniformRows::Policy {
 public:
  explicit MirroredWorld(ShardLinks& links)
      : mirror_(links, *this),
        uniform_rows_(mirror_.enable_uniform_rows(*this)),
        tiles_(mirror_.get_store(), uniform_rows_, field_filter_, changes_) {}

  void install_definition(const proto::WorldDefinition& definition);
  // As in CityMirror.
  void add_topic(const Topic& topic, std::optional<ShardId> likely_shard);
  void remove_topic(const Topic& topic);
  // Returns false if the update is ignored.
  bool apply_update(ShardFeed& feed, const proto::FeedUpdate& update);
  // Returns an immutable copy. With `ends_period`, later changes belong to the next period.
  [[nodiscard]] std::shared_ptr<const WorldVersion> make_version(bool ends_period);

  [[nodiscard]] CityMirror& get_mirror() { return mirror_; }
  [[nodiscard]] const ObjectStore& get_store() const { return mirror_.get_store(); }

 private:
  void handle_movement(std::span<const ObjectIndex> indexes) override;
  void handle_moves(std::span<const ObjectIndex> indexes) override { tiles_.record_moves(indexes); }
  void handle_upsert(ObjectIndex index, const Object* before) override;
  void handle_removal(ObjectIndex index) override;
  [[nodiscard]] std::uint32_t count_uniform_steps(ObjectIndex index) const override;
  [[nodiscard]] std::uint32_t get_step_stamp() const override {
    return ElementState::make_step_stamp(update_slot_, tiles_.get_period());
  }
  void handle_release(ObjectIndex index) override { tiles_.record_release(index); }
  void mark_holder_changed(ObjectId holder);
  void choose_step_copying(ObjectIndex index);
  void renew_records();
  void record_door_change(const Object& object, ObjectIndex index);
  void copy_changes(const WorldChanges& changes, WorldVersion& version) const;

  CityMirror mirror_;
  UniformRows& uniform_rows_;
  WorldChanges changes_;  // Since the latest version.
  FieldFilter field_filter_;
  TileTable tiles_;
  GroupTable groups_;
  FormerLinkTable former_links_;
  VersionPool versions_;
  HashMap<ObjectId, std::size_t> holder_topic_counts_;
  IndexSet objects_with_steps_;  // As ObjectRecord::has_steps.
  // All three by ObjectIndex.
  std::vector<RecordPointer> records_;  // As in ObjectTable::Sources, at the latest version.
  std::vector<ObjectHistory> histories_;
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
