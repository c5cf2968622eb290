// The staff commands that change a channel membership, while they wait for their barrier indexes.
#pragma once

#include <deque>

#include "simulation/scripts/job_runner.h"

namespace nimbara::simulation {

class MembershipQueue {
 public:
  MembershipQueue(SessionContext& context, PartitionWriter& writer, JobRunner& jobs)
      : context_(context), writer_(writer), jobs_(jobs) {}

  // Returns true, and keeps the message, if it is such a command in a city with several shards.
  bool defer_message(const proto::Message& message);
  struct ReleasedMessage {
    proto::Message message;
    std::vector<std::uint64_t> barrier_indexes;
  };
  // They are in the order of their arrival, and their targets are neither locked nor reserved.
  [[nodiscard]] std::vector<ReleasedMessage> take_released_messages();
  [[nodiscard]] bool has_message(ObjectId target) const;
  void release_root(ObjectId id);

 private:
  struct Entry {
    proto::Message message;
    std::uint64_t request_number = 0;
    std::uint64_t job_count = 0;  // As for JobRunner::is_reserved.
  };

  SessionContext& context_;
  PartitionWriter& writer_;
  JobRunner& jobs_;
  std::deque<Entry> entries_;
};

}  // namespace nimbara::simulation
