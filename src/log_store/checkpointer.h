// A replica's background work other than log writes.
#pragma once

#include <functional>

#include "authority/apply/authority.h"
#include "core/process.h"
#include "log_store/snapshot_buffer.h"
#include "raft/raft.h"
#include "storage/data_directory.h"

namespace nimbara {

// Returns the further intervals between two checkpoints, for the bytes of levels and dormant
// objects.
[[nodiscard]] std::uint64_t count_static_intervals(std::uint64_t static_byte_count);

// Takes `state` by value, so that the background thread pays for its destruction.
[[nodiscard]] std::string serialize_state(AuthoritySnapshot state);

// Writes checkpoints, trims the log and prepares spare segments on WorkQueue::checkpoints.
// Serializes snapshots on WorkQueue::snapshots, which never waits for a disk.
class Checkpointer {
 public:
  struct Schedule {
    std::uint64_t first_byte_count = 0;  // Applied bytes before the first checkpoint.
    std::uint64_t interval_byte_count = 0;
    std::uint64_t segment_byte_count = 0;
  };

  // While `has_stopped_shard` returns true, the oldest checkpoint stays. If a forced recovery of
  // that shard loses its last imports, a repair finds their objects only by a replay from before
  // them.
  Checkpointer(Environment& environment, raft::Node& node, const Authority& authority,
               storage::DataDirectory directory, std::uint64_t replica_id, Schedule schedule,
               std::function<bool()> has_stopped_shard);

  void count_applied_entry(const raft::Entry& entry);
  // Starts a checkpoint at the next advance_checkpoint, if that shortens a restart.
  void prepare_restart();
  // Call both directly after applying an Effects.
  void advance_checkpoint();
  void start_snapshot();
  void start_trim();
  [[nodiscard]] bool is_checkpoint_in_progress() const { return is_checkpoint_in_progress_; }

 private:
  struct CapturedState {
    [[nodiscard]] std::string serialize_state();  // Once, on a background thread.

    raft::SnapshotMetadata metadata;
    AuthoritySnapshot state;
    SnapshotBuffer buffer;  // Has the motion of state.objects, if they were copied in slices.
  };

  [[nodiscard]] std::shared_ptr<CapturedState> capture_state() const;
  void start_copy();
  void copy_slice();
  void start_checkpoint_write();
  void start_spare_write();

  Environment& environment_;
  raft::Node& node_;
  const Authority& authority_;
  storage::DataDirectory directory_;
  std::uint64_t replica_id_;
  Schedule schedule_;
  std::function<bool()> has_stopped_shard_;
  std::uint64_t applied_byte_count_ = 0;
  std::uint64_t replay_cost_ = 0;        // applied_byte_count_, plus a constant for each entry.
  std::uint64_t checkpointed_cost_ = 0;  // replay_cost_ at the latest checkpoint.
  std::uint64_t next_checkpoint_cost_;
  std::uint64_t spare_start_byte_count_ = 0;  // applied_byte_count_ at the latest spare write.
  std::optional<SnapshotBuffer> buffer_;      // The buffer of the checkpoint that is due.
  Instant next_slice_time_;
  std::shared_ptr<CapturedState> unwritten_checkpoint_;  // Waits for the log to be synced up to it.
  std::size_t base_record_count_ = SIZE_MAX;             // The lowest since the last checkpoint.
  bool is_checkpoint_in_progress_ = false;
  bool is_spare_in_progress_ = false;
};

}  // namespace nimbara
