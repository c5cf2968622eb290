// The gateway's copy of the world, indexed by cell and encoded once for all clients.
#pragma once

#include <vector>

#include "gateway/mirror/block_table.h"
#include "gateway/mirror/door_index.h"
#include "gateway/mirror/group_table.h"
#include "gateway/upstream/city_mirror.h"

namespace nimbara::gateway {

// A round is one pass in which every view reads the blocks' changes, between begin_round and
// finish_round. The const methods are thread-safe.
class MirroredWorld final : private MirrorObserver {
 public:
  explicit MirroredWorld(ShardLinks& links) : mirror_(links, *this), groups_(mirror_.get_store()) {}

  // Returns false if the update is ignored.
  bool apply_update(ShardFeed& feed, const proto::FeedUpdate& update);
  // Moves each object to the blocks of its cell, and completes the groups.
  void begin_round();
  void finish_round() { blocks_.finish_round(); }

  [[nodiscard]] CityMirror& get_mirror() { return mirror_; }
  [[nodiscard]] const CityMirror& get_mirror() const { return mirror_; }
  [[nodiscard]] const ObjectStore& get_store() const { return mirror_.get_store(); }
  [[nodiscard]] BlockTable& get_blocks() { return blocks_; }
  [[nodiscard]] const BlockTable& get_blocks() const { return blocks_; }
  [[nodiscard]] const GroupTable& get_groups() const { return groups_; }
  [[nodiscard]] const DoorIndex& get_doors() const { return doors_; }
  // Valid during a round. It has no block if the object is invisible.
  [[nodiscard]] BlockLocation get_location(ObjectIndex index) const {
    return {objects_[index].block, objects_[index].element};
  }
  [[nodiscard]] bool has_private_state(const Object& holder) const {
    return mirror_.get_merged_store().has_private_state(holder);
  }
  // Changes with the object's data and with the objects that it holds directly.
  [[nodiscard]] std::uint64_t get_holder_revision(const Object& holder) const {
    return holder_revisions_[get_store().get_index(holder)];
  }

 private:
  struct TrackedObject {
    ObjectBlock* block = nullptr;
    Tick tick{};
    std::uint64_t last_move_sequence = 0;
    std::uint32_t element = 0;
    // Each change adds the fraction of a row's range that it uses, and the sum wraps at half of
    // that range. So the row is valid for a receiver that has missed at most one wrap.
    std::uint32_t drift = 0;
  };

  void handle_movement(std::span<const ObjectIndex> indexes) override;
  void handle_upsert(ObjectIndex index, const Object* before) override;
  void handle_removal(ObjectIndex index) override;

  void prefetch_objects(std::span<const ObjectIndex> indexes) const;
  void record_step(ObjectIndex index);
  void record_change(const Object& object, TrackedObject& tracked, bool needs_record);
  void store_state(const Object& object, TrackedObject& tracked);
  void assign_location(ObjectIndex index);
  void mark_holder_changed(ObjectId holder);

  CityMirror mirror_;
  BlockTable blocks_;
  GroupTable groups_;
  DoorIndex doors_;
  // Both are indexed by ObjectIndex.
  std::vector<TrackedObject> objects_;
  std::vector<std::uint64_t> holder_revisions_;
  std::uint64_t last_holder_revision_ = 0;
  std::vector<ObjectIndex>
      unassigned_indexes_;  // Their cell, visibility or links may have changed.
  Slot update_slot_{};      // Of the update that is being applied.
};

}  // namespace nimbara::gateway
