// Checks a run in parts, on the machines that have its evidence: one part per shard, and one per
// share of the clients. The parts run at the same time, and apply the checks of check_run.
// docs/internals/checker.md describes the division.
#pragma once

#include "tools/checker/distributed/mailbox.h"
#include "tools/checker/driver/checker.h"

namespace nimbara::bench {

struct PartOptions {
  std::size_t index = 0;  // The number of the shard or the share.
  std::size_t share_count = 1;
  Exchange& exchange;
  ProgressCallback report_progress;
};

struct CityOutcome {
  Report report;
  // Has every client, without view logs. Outside shard 0's scope, a client has only a sample of its
  // moves and frames, and no updates or events.
  History history;
};

// `harness` is that of the whole run, and needs only this shard's final read. `open_dumps` returns
// one stream per replica of the shard, and is called twice. `characters` must each be in exactly
// one share. Returns the outcome for shard 0, and nothing for the others. Both functions throw
// std::runtime_error if the evidence is unreadable, incomplete or from different runs.
[[nodiscard]] std::optional<CityOutcome> check_shard(
    const Scenario& scenario, HarnessRecord harness,
    const std::function<std::vector<DumpStream>()>& open_dumps,
    const std::vector<ObjectId>& characters, const PartOptions& options);

// `history` has the harness's record of the whole run, and the share's clients on the same clock.
// Its client_clock_error bounds their difference from any other share's.
void check_share(History history, const PartOptions& options);

}  // namespace nimbara::bench
