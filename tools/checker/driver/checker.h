// Checks a run against the promises and computes its metrics; see docs/internals/checker.md.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "tools/checker/evidence/dump_stream.h"
#include "tools/checker/evidence/report.h"
#include "tools/history/history.h"

namespace nimbara::bench {

struct Scenario;

// Called on the caller's thread with the name of a stage and its completed fraction.
using ProgressCallback = std::function<void(std::string_view stage, double fraction)>;

// `dumps` has one stream per replica, taken after the clients stopped recording: those of shard 0,
// then as many of shard 1, and so on. history.harness.initial_world is the whole city, after
// define_districts and assign_first_shards. Both functions throw std::runtime_error if the evidence
// is unreadable.
[[nodiscard]] Report check_run(const Scenario& scenario, const History& history,
                               std::vector<DumpStream> dumps,
                               const ProgressCallback& report_progress = {});

// Only the checks that hold under any timing, on the caller's thread. The report has promises and
// a verdict. Of history.harness it needs only initial_world. If `is_drained`, every input must have
// a result and every client's last private state must equal the replay.
[[nodiscard]] Report check_safety(const History& history, std::vector<DumpStream> dumps,
                                  bool is_drained);

}  // namespace nimbara::bench
