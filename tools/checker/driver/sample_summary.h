// What the metrics need to know of a selection of samples. Summaries of disjoint selections merge.
#pragma once

#include <map>

#include "tools/checker/checks/samples.h"

namespace nimbara::bench {

// The values whose sign, exponent and first 12 bits of mantissa are equal: within 0.025%.
struct HistogramBucket {
  std::uint64_t count = 0;
  float max_value = -HUGE_VALF;
};

struct SampleSummary {
  std::uint64_t count = 0;
  double value_sum = 0;
  double weight_sum = 0;
  float min_value = HUGE_VALF;
  float max_value = -HUGE_VALF;
  // Each of the three is kept only for the series that need it.
  HashMap<std::uint32_t, HistogramBucket> histogram;
  std::map<float, std::uint64_t> time_counts;  // By Sample::time_s.
  HashMap<std::int32_t, Sample> peaks;         // The highest sample that starts in each 10 ms.

  void add_sample(Series series, const Sample& sample);
  void merge_summary(const SampleSummary& other);

  // Returns the highest value of the bucket that has the nearest rank. Requires a histogram.
  [[nodiscard]] double get_percentile(double fraction) const;
  // Returns the most samples within 1 s. Requires time_counts.
  [[nodiscard]] double get_peak_per_second() const;
};

// By Sample::category.
using CategorySummaries = std::map<std::uint8_t, SampleSummary>;

[[nodiscard]] SampleSummary pool_categories(const CategorySummaries& summaries);

}  // namespace nimbara::bench
