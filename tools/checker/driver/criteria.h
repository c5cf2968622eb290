// Judges a run's metrics: against the promises that have a numeric limit, and against a scenario.
#pragma once

#include "tools/checker/driver/metrics.h"

namespace nimbara::bench {

// Checks P20 and the completeness of P23, and adds the coverage that depends on the run's size.
void check_measured_promises(const RunContext& context, const Metrics& metrics, Findings& findings);

// A skipped fault adds a failed entry of level target.
[[nodiscard]] std::vector<CriterionResult> evaluate_criteria(const PassConditions& conditions,
                                                             const HarnessRecord& harness,
                                                             const Metrics& metrics);

// Reads the report's promises and criteria. A violated promise fails even an invalid run.
[[nodiscard]] RunVerdict decide_verdict(const Report& report);

}  // namespace nimbara::bench
