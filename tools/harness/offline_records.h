// The records of Scenario::offline. They are in a first checkpoint instead of the log, and leave
// every checkpoint before its dump, so that the checker need not replay millions of them.
#pragma once

#include "operations/launcher/deployment.h"

namespace nimbara::bench {

// `directory` has a new cluster of one shard. The records have the world's first record type, and
// random values. Throws std::runtime_error if the world has no such type.
void add_offline_records(const ClusterDirectory& directory, std::size_t record_count);

// The cluster is stopped. Returns a description of each checkpoint that has another number of
// records, or of entries in an index.
[[nodiscard]] std::vector<std::string> remove_offline_records(const ClusterDirectory& directory,
                                                              std::size_t record_count);

}  // namespace nimbara::bench
