#include "tools/checker/driver/lag_rule.h"

#include <algorithm>
#include <cmath>

namespace nimbara::bench {
namespace {

constexpr double min_reference_fraction = 0.95;
constexpr double min_observer_sample_count = 200;

bool is_failed_lag_limit(const CriterionResult& criterion) {
  return criterion.level == "validity" && criterion.metric == "generator_lag_p99_ms" &&
         criterion.value && !criterion.has_passed;
}

void add_condition(Report& report, const MetricValues& values, CriterionResult condition) {
  condition.level = "lag";
  if (values.contains(condition.metric)) condition.value = values.at(condition.metric);
  condition.has_passed = condition.value && *condition.value >= condition.min.value_or(-HUGE_VAL) &&
                         *condition.value <= condition.max.value_or(HUGE_VAL);
  report.criteria.push_back(std::move(condition));
}

// A class that is frequent enough to be measured fails if the reference lacks it.
void add_class_conditions(const PassConditions& conditions, Report& report) {
  for (const auto& [name, count] : conditions.reference_counts) {
    if (count == 0) continue;
    const auto entry = report.action_classes.find(name);
    const MetricValues values =
        entry == report.action_classes.end() ? MetricValues{} : entry->second;
    add_condition(report, values,
                  {.metric = "input_count",
                   .filters = "class=" + name,
                   .min = min_reference_fraction * static_cast<double>(count)});
    add_condition(report, values,
                  {.metric = "observer_sample_count_all_samples",
                   .filters = "class=" + name,
                   .min = min_observer_sample_count});
  }
  for (const auto& [name, values] : report.action_classes) {
    const auto count = values.find("input_count");
    if (!conditions.reference_counts.contains(name) && count != values.end() &&
        count->second >= min_observer_sample_count) {
      add_condition(report, {}, {.metric = "reference_counts", .filters = "class=" + name});
    }
  }
}

}  // namespace

void apply_lag_rule(const PassConditions& conditions, Duration client_clock_error, Report& report) {
  if (std::ranges::none_of(report.criteria, is_failed_lag_limit)) return;
  for (CriterionResult& criterion : report.criteria) {
    if (criterion.level != "validity" && criterion.metric.find("_cpu_") != std::string::npos) {
      criterion.level = "advisory";
    }
    // The other latencies start and end on one clock.
    if (criterion.metric.starts_with("observer_") && criterion.value &&
        client_clock_error > Duration{}) {
      *criterion.value += to_milliseconds(client_clock_error);
      criterion.has_passed =
          criterion.has_passed && *criterion.value <= criterion.max.value_or(HUGE_VAL);
      criterion.filters += " with_clock_error";
    }
  }
  for (const CriterionResult& condition : std::initializer_list<CriterionResult>{
           {.metric = "clock_rate_min", .min = 0.99},
           {.metric = "view_completeness", .min = 0.999},
           {.metric = "unjustified_rejection_fraction", .max = 0.001},
           {.metric = "inputs_sent_within_25ms_fraction", .min = 0.99},
           {.metric = "inputs_sent_within_250ms_fraction", .min = 0.999},
           {.metric = "generator_decode_lag_p99_ms", .max = 50}}) {
    add_condition(report, report.metrics, condition);
  }
  add_class_conditions(conditions, report);
}

bool counts_despite_lag(const Report& report) {
  return std::ranges::all_of(report.criteria, [](const CriterionResult& criterion) {
    return criterion.has_passed || criterion.level == "advisory" || is_failed_lag_limit(criterion);
  });
}

}  // namespace nimbara::bench
