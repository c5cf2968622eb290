#include "log_store/group_committer.h"

#include "log_store/replica_storage.h"

namespace nimbara {

GroupCommitter::GroupCommitter(Environment& environment, raft::Node& node,
                               storage::DataDirectory directory,
                               std::unique_ptr<storage::LogWriter> writer)
    : environment_(environment),
      node_(node),
      directory_(std::move(directory)),
      writer_(std::move(writer)) {}

void GroupCommitter::queue_write(raft::Write write, LogIndex commit_index) {
  queued_writes_.push_back({std::move(write), commit_index});
}

void GroupCommitter::start_sync() {
  if (is_syncing_ || queued_writes_.empty()) return;
  is_syncing_ = true;
  const raft::WriteId last_id = queued_writes_.back().write.id;
  environment_.run_in_background(
      WorkQueue::log_writes,
      [writes = std::exchange(queued_writes_, {}), directory = directory_, writer = writer_] {
        execute_writes(writes, directory, *writer);
      },
      [this, last_id] {
        is_syncing_ = false;
        node_.handle_write_synced(last_id);
      });
}

void GroupCommitter::store_identity(const storage::Identity& identity) {
  environment_.run_in_background(
      WorkQueue::log_writes,
      [directory = directory_, identity] { directory.write_identity(identity); }, [] {});
}

void GroupCommitter::execute_writes(const std::vector<QueuedWrite>& writes,
                                    const storage::DataDirectory& directory,
                                    storage::LogWriter& writer) {
  for (const auto& [write, commit_index] : writes) {
    if (write.snapshot) {
      // The term is durable before the checkpoint, and the checkpoint before the log's reset.
      add_write({.term = write.term}, writer);
      writer.sync(commit_index);
      store_checkpoint(directory, write.snapshot->metadata, *write.snapshot->state);
    }
    add_write(write, writer);
  }
  writer.sync(writes.back().commit_index);
}

}  // namespace nimbara
