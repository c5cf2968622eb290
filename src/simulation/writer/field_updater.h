// Brings the custom fields of a partition's objects up to the running definition, whether or not a
// script reads them: it runs their migrations, moves values whose visibility has changed, and
// removes hidden values from trade offers.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "simulation/writer/partition_writer.h"

namespace nimbara::simulation {

// It saves no progress: the next owner of an object examines it again.
class FieldUpdater {
 public:
  FieldUpdater(SessionContext& context, PartitionWriter& writer)
      : context_(context), writer_(writer) {}

  void queue_all_objects();
  void queue_with_contents(ObjectId root);
  // Queues the outdated items that have arrived.
  void start_step();
  [[nodiscard]] bool has_queued_objects() const { return !queued_ids_.empty(); }
  // Counts the objects that have left the queue.
  [[nodiscard]] std::uint64_t get_dequeued_count() const { return dequeued_count_; }
  // Returns the count at which all of `ids` have left the queue, if any of them is in it.
  [[nodiscard]] std::optional<std::uint64_t> find_final_count(const std::set<ObjectId>& ids) const;
  // Returns whether a migration of one of `root_ids` or of their contents is in the queue.
  [[nodiscard]] bool has_queued_migration(std::span<const ObjectId> root_ids) const;
  // Updates at least one queued object, if any, and stops at `deadline`.
  void update_queued_objects(Instant deadline);

  // Call it before a client can see `root`. Migrations that would start after `deadline` stay
  // queued.
  void update_with_contents(ObjectId root, Instant deadline);
  // Saves UserState.refreshed_type_revision, unless the character still awaits its update.
  void confirm_update(ObjectId character);
  // Returns whether an object awaits its examination, or a visible root its unlock.
  [[nodiscard]] bool has_pending_updates();
  // Returns whether clients see `root`, and it or its contents await an update.
  [[nodiscard]] bool is_visibly_outdated(const Object& root) const;

 private:
  [[nodiscard]] bool is_outdated(const Object& object) const;
  // Returns false if it has run the migrations of one edit, and those of another remain.
  [[nodiscard]] bool update_object(ObjectId id, bool may_migrate);

  SessionContext& context_;
  PartitionWriter& writer_;
  std::deque<ObjectId> queued_ids_;
  std::set<ObjectId> locked_root_ids_;  // Visible ones whose update waits for their unlock.
  std::set<ObjectId> postponed_ids_;    // Their migration has failed while the shard was full.
  std::uint64_t dequeued_count_ = 0;
};

}  // namespace nimbara::simulation
