// The part of a find_nearby that the partition's own objects can't answer.
#pragma once

#include "simulation/writer/partition_writer.h"

namespace nimbara::simulation {

struct GhostSearch {
  script::Search search;
  // The latest time at which something that the run has read has come to the partition.
  Instant arrival_time;
  Instant job_start_time;
  std::vector<MessageId> open_loans;  // The run reads their roots from the store.
  ObjectId awaited_root{};  // If not 0, the last prepare_feeds has lacked the restore of this root.

  // Returns whether collect_objects would be recent enough. Otherwise it asks the feeds.
  [[nodiscard]] bool prepare_feeds(SessionContext& context, PartitionWriter& writer);
  // The last state of a root that has left the partition replaces its older ghost, and so does the
  // partition's change of a borrowed one.
  [[nodiscard]] std::vector<Object> collect_objects(SessionContext& context,
                                                    PartitionWriter& writer) const;
};

}  // namespace nimbara::simulation
