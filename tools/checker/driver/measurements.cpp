#include "tools/checker/driver/measurements.h"

#include <ranges>

#include "tools/checker/driver/criteria.h"
#include "tools/checker/driver/lag_rule.h"

namespace nimbara::bench {
namespace {

Report evaluate_metrics(const Scenario& scenario, const RunContext& context, const Metrics& metrics,
                        Findings& findings) {
  check_measured_promises(context, metrics, findings);
  Report report;
  report.promises = findings.summarize_promises();
  metrics.summarize_run(report);
  report.criteria = evaluate_criteria(scenario.pass, context.harness, metrics);
  apply_lag_rule(scenario.pass, context.history.client_clock_error, report);
  report.verdict = decide_verdict(report);
  return report;
}

}  // namespace

void Measurements::merge_measurements(const Measurements& other) {
  if (faults.size() != other.faults.size() ||
      !std::ranges::equal(std::views::keys(summaries), std::views::keys(other.summaries))) {
    throw std::runtime_error("two parts of the check have other criteria or faults");
  }
  for (const auto& [key, categories] : other.summaries) {
    for (const auto& [category, summary] : categories)
      summaries[key][category].merge_summary(summary);
  }
  for (std::size_t index = 0; index < faults.size(); ++index) {
    FaultMeasurements& fault = faults[index];
    const FaultMeasurements& other_fault = other.faults[index];
    if (other_fault.owned_object_count) {
      fault.owned_object_count =
          fault.owned_object_count.value_or(0) + *other_fault.owned_object_count;
    }
    fault.object_recovery_ms = std::max(fault.object_recovery_ms, other_fault.object_recovery_ms);
    fault.replica_rebuild_s = std::max(fault.replica_rebuild_s, other_fault.replica_rebuild_s);
  }
}

// The report's queries do not depend on any sample, so a report without samples reveals them.
std::vector<SampleQuery> list_queries(const Scenario& scenario, const RunContext& context) {
  std::map<std::string, SampleQuery> queries;
  const CategorySummaries no_samples;
  const auto record_query = [&](const SampleQuery& query) -> const CategorySummaries& {
    queries.try_emplace(query.make_key(), query);
    return no_samples;
  };
  Findings ignored_findings;
  evaluate_metrics(
      scenario, context,
      Metrics(context, record_query, std::vector<FaultMeasurements>(context.faults.size())),
      ignored_findings);
  const auto values = std::views::values(queries);
  return {values.begin(), values.end()};
}

Measurements summarize_measurements(const RunContext& context,
                                    const std::vector<SampleQuery>& queries,
                                    std::vector<FaultMeasurements> faults, StageRunner& runner) {
  const SampleSet samples = std::exchange(runner.get_samples(), {});
  std::vector<CategorySummaries> summaries(queries.size());
  runner.run_stage("metrics", queries.size(), [&](std::size_t index, SampleSet&) {
    summaries[index] = summarize_samples(context, samples, queries[index]);
  });
  Measurements measurements{.faults = std::move(faults)};
  for (std::size_t index = 0; index < queries.size(); ++index)
    measurements.summaries[queries[index].make_key()] = std::move(summaries[index]);
  return measurements;
}

Report make_report(const Scenario& scenario, const RunContext& context,
                   const Measurements& measurements) {
  const auto get_summaries = [&](const SampleQuery& query) -> const CategorySummaries& {
    return measurements.summaries.at(query.make_key());
  };
  return evaluate_metrics(scenario, context, Metrics(context, get_summaries, measurements.faults),
                          context.findings);
}

}  // namespace nimbara::bench
