// Runs a scenario's bots against a cluster that someone else started.
#pragma once

#include "operations/launcher/deployment.h"
#include "tools/bots/workload.h"

namespace nimbara::bench {

// Divides the players among `share_count` machines, and returns those of one. The riders of a
// group have one share. With bursts, all riders and participants are in share 0. Throws
// std::runtime_error unless `share_index` is below `share_count`.
[[nodiscard]] std::vector<std::size_t> select_players(const Workload& workload,
                                                      std::size_t share_index,
                                                      std::size_t share_count);

// Time 0 is `start_unix_time_s` on this machine's wall clock, or else the end of the setup. Throws
// std::runtime_error if the setup fails or ends too late, or if a signal arrives. Only the first
// share samples every shard's leader; the others sample shard 0's, to align their clocks.
[[nodiscard]] History run_bots(Workload& workload, const ClusterDirectory& directory,
                               std::vector<std::size_t> player_indexes, bool is_first_share,
                               std::optional<double> start_unix_time_s);

}  // namespace nimbara::bench
