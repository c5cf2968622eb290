// Checks that the partition map follows the crowd.
#pragma once

#include "tools/checker/checks/run_context.h"

namespace nimbara::bench {

void audit_partitions(const RunContext& context, std::size_t shard);

// Returns the time-weighted mean count of partitions that intersect `zone`; null is the city.
[[nodiscard]] double get_mean_partition_count(const Timeline& timeline,
                                              const std::vector<ZoneCircle>* zone,
                                              const Period& period);

}  // namespace nimbara::bench
