// Compares what clients received with the replay. These checks hold under any timing.
#pragma once

#include "tools/checker/evidence/check_scope.h"
#include "tools/checker/evidence/findings.h"
#include "tools/checker/evidence/timeline.h"
#include "tools/history/history.h"

namespace nimbara::bench {

// If `is_drained`, every input must have a result and the last private state must be current.
void check_client(const ClientHistory& client, const Timeline& timeline, bool is_drained,
                  Findings& findings);
// Checks a sampled client's states, which check_client omits.
void check_view_log(const ClientHistory& client, const Timeline& timeline, Findings& findings);

// The origin of each saved input, the real-time order of each item's transfers, the outcome of
// races, and the final read.
void check_shared_outcomes(const History& history, const Timeline& timeline,
                           const CheckScope& scope, Findings& findings);

// Returns each action's first result by sequence.
[[nodiscard]] HashMap<std::uint64_t, ReceivedResult> index_results(const ClientHistory& client);

// Returns the batch of the last version of its character that the client had before `time`, or 0.
[[nodiscard]] BatchNumber find_shown_batch(const ClientHistory& client, const Timeline& timeline,
                                           Instant time);

struct BurstOutcome {
  std::uint64_t success_count = 0;
  Instant start_time;
};

// Returns one element per element of HarnessRecord::bursts.
[[nodiscard]] std::vector<BurstOutcome> count_burst_successes(const History& history,
                                                              const Timeline& timeline);

}  // namespace nimbara::bench
