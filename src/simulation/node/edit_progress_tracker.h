// Computes the EditProgress that a session reports in its heartbeats.
#pragma once

#include "simulation/node/partition.h"

namespace nimbara::simulation {

class EditProgressTracker {
 public:
  EditProgressTracker(const SessionContext& context, std::map<PartitionId, Partition>& partitions)
      : context_(context), partitions_(partitions) {}

  // Call it in order with the grants.
  void handle_heartbeat_reply(const proto::HeartbeatReply& reply) {
    granted_index_ = std::max(granted_index_, reply.granted_index());
  }
  // Call it after the partitions' polls.
  void poll();
  [[nodiscard]] const proto::EditProgress& get_progress() const { return saved_progress_; }

 private:
  // What the next progress waits for.
  enum class Stage : std::uint8_t {
    updating,  // No partition has edit work.
    sending,   // Each partition with unsent changes has sent a batch after sequence_.
    saving,    // The log has saved sequence_.
  };

  const SessionContext& context_;
  std::map<PartitionId, Partition>& partitions_;
  std::uint64_t granted_index_ = 0;
  Stage stage_ = Stage::updating;
  Sequence sequence_{};
  proto::EditProgress unsaved_progress_;
  proto::EditProgress saved_progress_;
};

}  // namespace nimbara::simulation
