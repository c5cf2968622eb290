// Reduces the summaries of samples to metrics.
#pragma once

#include <functional>

#include "tools/checker/checks/fault_audit.h"
#include "tools/checker/driver/sample_query.h"

namespace nimbara::bench {

using SummarySource = std::function<const CategorySummaries&(const SampleQuery&)>;

// Which queries a method makes does not depend on their results.
class Metrics {
 public:
  Metrics(const RunContext& context, SummarySource get_summaries,
          std::vector<FaultMeasurements> fault_measurements);

  // Ignores query.level. Returns nothing if no sample passes the filters. Where a metric has one
  // value per fault, returns the lowest if the query has only a minimum, and else the highest.
  [[nodiscard]] std::optional<double> evaluate_metric(const Criterion& query) const;
  [[nodiscard]] std::uint64_t count_samples(Series series) const;

  // Fills the report's metrics, action_classes and faults.
  void summarize_run(Report& report) const;

 private:
  [[nodiscard]] const CategorySummaries& select_samples(Series series,
                                                        const Criterion& query) const;
  [[nodiscard]] std::optional<double> evaluate_fault_metric(
      const Criterion& query, std::optional<double> FaultMeasurements::*field) const;
  [[nodiscard]] std::optional<double> evaluate_recovery_growth(const Criterion& query) const;
  [[nodiscard]] std::optional<double> evaluate_memory_growth(Series series,
                                                             const Criterion& query) const;
  [[nodiscard]] std::optional<double> evaluate_player_cost(Series series,
                                                           const Criterion& query) const;
  [[nodiscard]] std::optional<double> evaluate_partition_ratio(const Criterion& query) const;
  void summarize_action_classes(Report& report) const;
  void summarize_checkpoints(Report& report) const;
  void summarize_view_misses(Report& report) const;
  void summarize_faults(Report& report) const;
  void summarize_resources(Report& report) const;
  void summarize_stalls(Report& report) const;

  const RunContext& context_;
  SummarySource get_summaries_;
  std::vector<FaultMeasurements> fault_measurements_;
};

}  // namespace nimbara::bench
