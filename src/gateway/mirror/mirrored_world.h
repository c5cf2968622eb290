// The gateway's copy of the world, with its visible objects grouped in blocks.
#pragma once

#include <vector>

#include "gateway/mirror/block_table.h"
#include "gateway/mirror/door_index.h"
#include "gateway/mirror/field_filter.h"
#include "gateway/mirror/group_table.h"
#include "gateway/upstream/city_mirror.h"

namespace nimbara::gateway {

// A round is one pass in which every view reads the blocks' changes, between begin_round and
// finish_round. The const methods are thread-safe.
class MirroredWorld final : private MirrorObserver {
 public:
  explicit MirroredWorld(ShardLinks& links)
      : mirror_(links, *this), blocks_(mirror_.get_store()), groups_(mirror_.get_store()) {}

  void install_definition(const proto::WorldDefinition& definition);
  // Returns false if the update is ignored.
  bool apply_update(ShardFeed& feed, const proto::FeedUpdate& update);
  // Moves each object to the blocks of its tile, and completes the groups.
  void begin_round();
  void finish_round() { blocks_.finish_round(); }

  [[nodiscard]] std::uint64_t get_round_number() const { return round_number_; }
  [[nodiscard]] CityMirror& get_mirror() { return mirror_; }
  [[nodiscard]] const CityMirror& get_mirror() const { return mirror_; }
  [[nodiscard]] const ObjectStore& get_store() const { return mirror_.get_store(); }
  [[nodiscard]] BlockTable& get_blocks() { return blocks_; }
  [[nodiscard]] const BlockTable& get_blocks() const { return blocks_; }
  [[nodiscard]] const GroupTable& get_groups() const { return groups_; }
  [[nodiscard]] const DoorIndex& get_doors() const { return doors_; }
  [[nodiscard]] const FieldFilter& get_field_filter() const { return field_filter_; }
  // Valid during a round. It has no block if the object is invisible.
  [[nodiscard]] BlockLocation get_location(ObjectIndex index) const {
    return {blocks_.find_block(locations_[index] / block_element_count),
            locations_[index] % block_element_count};
  }
  [[nodiscard]] bool has_private_state(const Object& holder) const {
    return mirror_.get_merged_store().has_private_state(holder);
  }
  [[nodiscard]] bool has_controller_sections(const Object& root) const {
    return mirror_.get_merged_store().has_controller_sections(root);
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

 private:
  struct TrackedObject {
    std::uint64_t counter_high_bits = 0;  // Of the tick and the move sequence.
    std::uint64_t continuity_id = 0;
    std::uint32_t loan_count = 0;
    std::uint32_t teleport_count = 0;
    bool is_unassigned = false;
  };

  void handle_movement(std::span<const ObjectIndex> indexes) override;
  void handle_upsert(ObjectIndex index, const Object* before) override;
  void handle_removal(ObjectIndex index) override;

  void prefetch_objects(std::span<const ObjectIndex> indexes) const;
  void record_step(ObjectIndex index);
  void record_upsert(ObjectIndex index, const Object& before);
  void check_counters(ObjectIndex index);
  void mark_unassigned(ObjectIndex index);
  // Returns whether the object stays in its element.
  [[nodiscard]] bool check_location(ObjectIndex index);
  void store_details(ObjectIndex index);
  void mark_groups_across_blocks(std::span<const ObjectIndex> indexes);
  void collect_coupled_blocks(ObjectBlock& block) const;
  void mark_holder_changed(ObjectId holder);

  CityMirror mirror_;
  BlockTable blocks_;
  GroupTable groups_;
  DoorIndex doors_;
  FieldFilter field_filter_;
  // These three are indexed by ObjectIndex. A movement row reads only the first, which is small
  // enough for the cache: block id * block_element_count + element, or 0.
  std::vector<std::uint32_t> locations_;
  std::vector<TrackedObject> objects_;
  std::vector<std::uint64_t> holder_revisions_;
  std::uint64_t round_number_ = 0;
  std::uint64_t last_holder_revision_ = 0;
  std::uint64_t last_continuity_id_ = 0;
  // The shard of the update that is being applied. Absent for a snapshot, which omits states.
  std::optional<ShardId> incremental_shard_;
  std::vector<ObjectIndex>
      unassigned_indexes_;  // Their tile, visibility or links may have changed.
  Slot update_slot_{};      // Of the update that is being applied.
};

}  // namespace nimbara::gateway
