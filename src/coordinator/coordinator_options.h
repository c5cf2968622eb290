// Thresholds and timeouts of the coordinator. docs/internals/partitioning.md explains them.
#pragma once

#include <cstddef>

#include "core/time.h"

namespace nimbara {

struct CoordinatorOptions {
  // Failure detection.
  Duration min_failure_timeout = 270ms;  // Outlasts one TCP retransmission timeout of 200 ms.
  Duration max_failure_timeout = 3s;
  Duration attach_timeout = 1s;    // For a session's first heartbeat to this leader.
  Duration progress_timeout = 3s;  // For a node with an area to save a record.
  Duration busy_timeout = 3s;      // For one call of a node that reports that it computes.

  // Planning.
  Duration planning_interval = 250ms;
  Duration join_delay = 300ms;   // Nodes that join within it of each other are placed by one plan.
  Duration settling_delay = 1s;  // Between two planned changes of one partition.
  Duration overload_delay = 500ms;
  Duration balance_delay = 8s;
  Duration merge_delay = 10s;
  std::size_t split_player_count = 150;
  std::size_t merge_player_count = 75;
  double min_partition_width_m = 64;
};

}  // namespace nimbara
