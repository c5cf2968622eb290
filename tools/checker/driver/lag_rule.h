// Decides whether a run whose bots lagged still counts for absolute targets of latency, stalls and
// players. docs/internals/checker.md states the rule.
#pragma once

#include "core/time.h"
#include "tools/checker/evidence/report.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// If the validity entry of generator_lag_p99_ms has failed, adds the rule's conditions to the
// report's criteria with the level "lag", adds `client_clock_error` to those of latencies, and
// makes those of CPU time advisory. Requires the report's metrics and action classes.
void apply_lag_rule(const PassConditions& conditions, Duration client_clock_error, Report& report);

// Returns whether the lag is the report's only failure, after apply_lag_rule.
[[nodiscard]] bool counts_despite_lag(const Report& report);

}  // namespace nimbara::bench
