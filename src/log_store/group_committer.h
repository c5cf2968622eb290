// Makes the writes of the Raft core durable, on WorkQueue::log_writes.
#pragma once

#include "core/process.h"
#include "raft/raft.h"
#include "storage/data_directory.h"

namespace nimbara {

// Group commit: one job at a time writes and syncs every raft::Write queued before it.
class GroupCommitter {
 public:
  GroupCommitter(Environment& environment, raft::Node& node, storage::DataDirectory directory,
                 std::unique_ptr<storage::LogWriter> writer);

  // `commit_index` is a committed index that the earlier writes reach.
  void queue_write(raft::Write write, LogIndex commit_index);
  // Starts a job for the queued writes, unless one runs.
  void start_sync();
  // The identity is durable before any later write.
  void store_identity(const storage::Identity& identity);
  [[nodiscard]] bool is_idle() const { return !is_syncing_ && queued_writes_.empty(); }

 private:
  struct QueuedWrite {
    raft::Write write;
    LogIndex commit_index{};
  };

  static void execute_writes(const std::vector<QueuedWrite>& writes,
                             const storage::DataDirectory& directory, storage::LogWriter& writer);

  Environment& environment_;
  raft::Node& node_;
  storage::DataDirectory directory_;
  std::shared_ptr<storage::LogWriter> writer_;  // Used on WorkQueue::log_writes only.
  std::vector<QueuedWrite> queued_writes_;
  bool is_syncing_ = false;
};

}  // namespace nimbara
