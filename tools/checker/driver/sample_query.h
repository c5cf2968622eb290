// Selects samples by the scope and the filters of a criterion, and summarizes them.
#pragma once

#include "tools/checker/driver/sample_summary.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

struct SampleQuery {
  Series series = Series::count;
  Criterion filters;
  // Replaces each category with 1 during a checkpoint, and with 0 otherwise.
  bool is_split_by_checkpoint = false;

  // Queries that select the same samples have equal keys.
  [[nodiscard]] std::string make_key() const;
};

// For example "scope=steady zone=plaza".
[[nodiscard]] std::string describe_filters(const Criterion& criterion);

[[nodiscard]] CategorySummaries summarize_samples(const RunContext& context,
                                                  const SampleSet& samples,
                                                  const SampleQuery& query);

}  // namespace nimbara::bench
