// The result of checking one part of a run, and the report of all parts.
#pragma once

#include "tools/checker/checks/fault_audit.h"
#include "tools/checker/driver/sample_query.h"
#include "tools/checker/driver/stage_runner.h"

namespace nimbara::bench {

struct Measurements {
  std::map<std::string, CategorySummaries> summaries;  // By SampleQuery::make_key.
  std::vector<FaultMeasurements> faults;               // Parallel to RunContext::faults.

  // Throws std::runtime_error unless `other` answers the same queries.
  void merge_measurements(const Measurements& other);
};

// Returns the queries that make_report needs.
[[nodiscard]] std::vector<SampleQuery> list_queries(const Scenario& scenario,
                                                    const RunContext& context);

// Answers `queries` from the samples of `runner`.
[[nodiscard]] Measurements summarize_measurements(const RunContext& context,
                                                  const std::vector<SampleQuery>& queries,
                                                  std::vector<FaultMeasurements> faults,
                                                  StageRunner& runner);

// `measurements` and context.findings are those of the whole run.
[[nodiscard]] Report make_report(const Scenario& scenario, const RunContext& context,
                                 const Measurements& measurements);

}  // namespace nimbara::bench
