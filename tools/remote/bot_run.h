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

struct ShareOptions {
  std::size_t index = 0;
  std::size_t count = 1;
  // Time 0 on this machine's wall clock. Without it or barrier_prefix, it is the end of the setup.
  std::optional<double> start_unix_time_s;
  // At the barriers "login" and "load", the share creates PREFIX.BARRIER.reached and waits for
  // PREFIX.BARRIER.passed. The last of these files has start_unix_time_s. Empty for no barriers.
  std::string barrier_prefix;
  std::vector<std::string> addresses;  // As in PositionExchange, or empty.
  bool has_packet_loss = false;        // As in BotThread::start.
};

// Throws std::runtime_error if the setup fails or ends too late, or if a signal arrives. Only the
// first share samples every shard's leader, and has final reads. The others sample shard 0's, to
// align their clocks.
[[nodiscard]] History run_bots(Workload& workload, const ClusterDirectory& directory,
                               const ShareOptions& share);

}  // namespace nimbara::bench
