// Replays the saved logs of all shards in one order: by time, and each effect after its cause.
#pragma once

#include <future>

#include "tools/checker/driver/checker.h"
#include "tools/checker/evidence/findings.h"
#include "tools/checker/evidence/timeline.h"

namespace nimbara::bench {

// `dumps` is as for check_run. With std::launch::async, one thread per shard parses and compares
// its dumps ahead of the replay, and others decode the movement.
[[nodiscard]] Timeline replay_logs(const HarnessRecord& harness, std::vector<DumpStream> dumps,
                                   bool uses_scripted_trades, Findings& findings,
                                   std::launch read_policy,
                                   const ProgressCallback& report_progress);

// The same, with the dumps of each shard. With `audited_shard`, each other shard has only its
// outline, and is left to another replay.
[[nodiscard]] Timeline replay_shards(const HarnessRecord& harness,
                                     std::vector<std::vector<DumpStream>> shard_dumps,
                                     std::optional<ShardId> audited_shard,
                                     bool uses_scripted_trades, Findings& findings,
                                     std::launch read_policy,
                                     const ProgressCallback& report_progress);

}  // namespace nimbara::bench
