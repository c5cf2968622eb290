#include "tools/checker/driver/criteria.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "tools/checker/driver/lag_rule.h"
#include "tools/scenario/names.h"

namespace nimbara::bench {
namespace {

constexpr double min_view_completeness = 0.999;
constexpr double min_state_changes_per_s = 1'000'000;
constexpr std::size_t throughput_moving_object_count = 50'000;
constexpr double fast_split_handoffs_per_s = 2'000;
constexpr std::size_t festival_player_count = 1'000;
constexpr std::size_t festival_object_count = 60'000;
constexpr std::ptrdiff_t several_checkpoint_count = 3;
constexpr double max_latency_growth_ms = 1'000;
constexpr double latency_comparison_duration_s = 5;

void check_throughput(const RunContext& context, const Metrics& metrics, Findings& findings) {
  const std::optional<double> rate =
      metrics.evaluate_metric({.metric = "saved_state_changes_per_s", .scope = Scope::steady});
  if (rate && *rate < min_state_changes_per_s) {
    findings.add_violation({Promise::log_throughput},
                           "the log saved {:.0f} state changes per second", *rate);
  }
  const auto get_latency_ms = [&](double start_s) {
    return metrics.evaluate_metric(
        {.metric = "move_latency_p99_ms",
         .scope = Scope::steady,
         .window_s = Range{start_s, start_s + latency_comparison_duration_s}});
  };
  const std::optional<double> first_ms = get_latency_ms(0);
  const std::optional<double> last_ms =
      get_latency_ms(context.get_run_time_s(context.load.end) - latency_comparison_duration_s);
  if (first_ms && last_ms && *last_ms > *first_ms + max_latency_growth_ms) {
    findings.add_violation({Promise::log_throughput},
                           "the move latency grew from {:.0f} ms to {:.0f} ms", *first_ms,
                           *last_ms);
  }
}

void check_view_completeness(const RunContext& context, const Metrics& metrics,
                             Findings& findings) {
  std::set<std::string> cohorts;
  for (const ClientFacts& client : context.clients) {
    if (!client.may_coalesce_steps()) cohorts.insert(client.history->cohort);
  }
  if (cohorts.empty()) return;
  const std::optional<double> completeness =
      metrics.evaluate_metric({.metric = "view_completeness",
                               .scope = Scope::steady,
                               .cohorts = {cohorts.begin(), cohorts.end()}});
  if (completeness && *completeness < min_view_completeness) {
    findings.add_violation({Promise::seamless_city},
                           "clients on fast links got {:.5f} of the required view updates",
                           *completeness);
  }
}

CriterionResult evaluate_criterion(const Criterion& criterion, const Metrics& metrics) {
  CriterionResult result{
      std::string(get_name(criterion.level)), criterion.metric, describe_filters(criterion),
      metrics.evaluate_metric(criterion),     criterion.min,    criterion.max};
  if (criterion.min && criterion.max && result.value && *result.value <= *criterion.max) {
    Criterion lower_limit = criterion;
    lower_limit.max.reset();
    const std::optional<double> lowest = metrics.evaluate_metric(lower_limit);
    if (lowest && *lowest < *criterion.min) result.value = lowest;
  }
  result.has_passed = result.value && *result.value >= criterion.min.value_or(-HUGE_VAL) &&
                      *result.value <= criterion.max.value_or(HUGE_VAL);
  return result;
}

}  // namespace

void check_measured_promises(const RunContext& context, const Metrics& metrics,
                             Findings& findings) {
  const bool has_no_overload = context.harness.overloads.empty();
  const bool has_large_population =
      metrics.count_samples(Series::moving_objects) > throughput_moving_object_count;
  findings.add_coverage(Coverage::no_forced_overload, has_no_overload);
  findings.add_coverage(Coverage::large_moving_population, has_large_population);
  findings.add_coverage(Coverage::festival_population,
                        context.clients.size() >= festival_player_count &&
                            context.timeline.objects.size() >= festival_object_count);
  findings.add_coverage(Coverage::fast_split,
                        metrics.evaluate_metric({.metric = "peak_planned_handoffs_per_s"}) >=
                            fast_split_handoffs_per_s);
  findings.add_coverage(Coverage::several_checkpoints,
                        std::ranges::count_if(context.timeline.checkpoint_times, [&](Instant time) {
                          return context.load.contains(time);
                        }) >= several_checkpoint_count);
  // Which samples the report reads must not depend on them; see list_queries.
  Findings ignored_findings;
  check_throughput(context, metrics,
                   has_large_population && has_no_overload ? findings : ignored_findings);
  check_view_completeness(context, metrics, findings);
}

std::vector<CriterionResult> evaluate_criteria(const PassConditions& conditions,
                                               const HarnessRecord& harness,
                                               const Metrics& metrics) {
  std::vector<CriterionResult> results;
  for (const auto* criteria : {&conditions.validity, &conditions.criteria}) {
    for (const Criterion& criterion : *criteria) {
      results.push_back(evaluate_criterion(criterion, metrics));
    }
  }
  for (const InjectedFault& fault : harness.faults) {
    if (!fault.is_skipped) continue;
    results.push_back({.level = std::string(get_name(CriterionLevel::target)),
                       .metric = "skipped_fault_count",
                       .filters = "faults=" + fault.name,
                       .value = 1,
                       .max = 0});
  }
  return results;
}

RunVerdict decide_verdict(const Report& report) {
  const auto has_failure = [&](CriterionLevel level) {
    return std::ranges::any_of(report.criteria, [&](const CriterionResult& criterion) {
      return !criterion.has_passed && criterion.level == get_name(level);
    });
  };
  if (std::ranges::count(report.promises, PromiseStatus::violated, &PromiseResult::status) > 0) {
    return RunVerdict::fail;
  }
  if (has_failure(CriterionLevel::validity)) {
    return counts_despite_lag(report) ? RunVerdict::pass_with_lag : RunVerdict::inconclusive;
  }
  return has_failure(CriterionLevel::required) || has_failure(CriterionLevel::target)
             ? RunVerdict::fail
             : RunVerdict::pass;
}

}  // namespace nimbara::bench
