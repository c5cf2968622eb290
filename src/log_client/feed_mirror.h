// A subscriber's copy of the objects that feeds report.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "log_client/feed_subscription.h"
#include "log_client/uniform_rows.h"
#include "objects/object_data_cache.h"
#include "objects/object_store.h"

namespace nimbara {

// Called while a MirrorStore changes.
class MirrorObserver {
 public:
  virtual ~MirrorObserver() = default;
  // Steps were applied to these objects; a large update makes several calls. An upsert or
  // removal in the same update overrides that state, which may be meaningless. It omits the
  // objects that were already members of UniformRows.
  virtual void handle_movement(std::span<const ObjectIndex> indexes) = 0;
  // Follows handle_movement, for those of its objects that may have a new move sequence or posture.
  // Both are in another cache line than the pose.
  virtual void handle_moves(std::span<const ObjectIndex> /*indexes*/) {}
  // `before` is null for an object that is new to the mirror. After a reset both may be equal.
  virtual void handle_upsert(ObjectIndex index, const Object* before) = 0;
  // The object is still in the store.
  virtual void handle_removal(ObjectIndex index) = 0;
};

// An ObjectStore that reports its changes.
class MirrorStore {
 public:
  using IndexFilter = std::function<bool(ObjectIndex)>;  // An empty one accepts every object.

  explicit MirrorStore(MirrorObserver& observer) : observer_(observer) {}

  // From then on the store shows old positions and ticks for the result's members. Before an
  // IndexFilter starts to refuse a member, call release_member.
  UniformRows& enable_uniform_rows(UniformRows::Policy& policy) {
    return uniform_rows_.emplace(store_, policy);
  }
  // As in UniformRows.
  void release_member(ObjectIndex index) {
    if (uniform_rows_) uniform_rows_->release_member(index);
  }
  void release_source(ShardId source) {
    if (uniform_rows_) uniform_rows_->release_source(source);
  }

  // `slices` and `poses` are decoded from `update`, which `source` has sent. It skips absent
  // objects, and those that `can_move` refuses.
  void apply_steps(ShardId source, const proto::FeedUpdate& update,
                   std::span<const FeedSlice> slices, std::span<const PoseRow> poses,
                   const IndexFilter& can_move);
  ObjectIndex put_object(const proto::Object& message);
  // Does nothing if the object is absent.
  void remove_object(ObjectId id);
  // Applies the only feed of the store. It neither moves nor removes an object that `can_change`
  // refuses.
  void apply_update(const proto::FeedUpdate& update, std::span<const FeedSlice> slices,
                    std::span<const PoseRow> poses, const IndexFilter& can_change = {});
  // Returns the removals of `update` and, if it is a reset, the objects that it has no upsert for.
  [[nodiscard]] std::vector<ObjectId> collect_absent_ids(const proto::FeedUpdate& update) const;

  [[nodiscard]] const ObjectStore& get_store() const { return store_; }

 private:
  // A slice with rows to step one by one.
  struct VisitedSlice {
    const FeedSlice* slice = nullptr;
    UniformRows::ClockIndex clock = UniformRows::no_clock;
  };

  // Sets visited_slices_, and row_indexes_ to the hints of their rows.
  void select_rows(ShardId source, std::span<const FeedSlice> slices, Tick tick);
  void step_rows(Tick tick, const IndexFilter& can_move);
  // Corrects the hints of `slice` and their copies, which start at row_indexes_[offset]. A row that
  // must not move gets absent_object_index there.
  void locate_rows(const FeedSlice& slice, std::size_t offset, const IndexFilter& can_move);
  void apply_pose(const PoseRow& row, const Object& object, Tick tick);

  MirrorObserver& observer_;
  ObjectStore store_;
  ObjectDataCache data_cache_;
  std::optional<UniformRows> uniform_rows_;
  // Buffers of apply_steps.
  std::vector<VisitedSlice> visited_slices_;
  std::vector<ObjectIndex> row_indexes_;
  std::vector<ObjectIndex> move_indexes_;
};

}  // namespace nimbara
