#include "tools/checker/driver/sample_summary.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "core/check.h"

namespace nimbara::bench {
namespace {

constexpr unsigned ignored_mantissa_bit_count = 11;
constexpr float peak_periods_per_s = 100;

bool needs_histogram(Series series) {
  using enum Series;
  return series == move_latency || series == transaction_latency || series == observer_latency ||
         series == observer_excess_latency || series == login_latency ||
         series == generator_send_lag || series == generator_stamp_lag ||
         series == generator_decode_lag || series == district_crossings;
}

// The order does not depend on that of the samples.
void keep_peak(HashMap<std::int32_t, Sample>& peaks, std::int32_t period, const Sample& sample) {
  Sample& peak = peaks.try_emplace(period, sample).first->second;
  if (std::tie(sample.value, sample.time_s, sample.subject) >
      std::tie(peak.value, peak.time_s, peak.subject)) {
    peak = sample;
  }
}

}  // namespace

void SampleSummary::add_sample(Series series, const Sample& sample) {
  ++count;
  value_sum += sample.value;
  weight_sum += sample.weight;
  min_value = std::min(min_value, sample.value);
  max_value = std::max(max_value, sample.value);
  if (needs_histogram(series)) {
    HistogramBucket& bucket =
        histogram[std::bit_cast<std::uint32_t>(sample.value) >> ignored_mantissa_bit_count];
    bucket = {bucket.count + 1, std::max(bucket.max_value, sample.value)};
  } else if (series == Series::handoffs || series == Series::online_players) {
    ++time_counts[sample.time_s];
  } else if (series == Series::stall) {
    keep_peak(peaks, static_cast<std::int32_t>(sample.time_s * peak_periods_per_s), sample);
  }
}

void SampleSummary::merge_summary(const SampleSummary& other) {
  count += other.count;
  value_sum += other.value_sum;
  weight_sum += other.weight_sum;
  min_value = std::min(min_value, other.min_value);
  max_value = std::max(max_value, other.max_value);
  for (const auto& [key, other_bucket] : other.histogram) {
    HistogramBucket& bucket = histogram[key];
    bucket = {bucket.count + other_bucket.count,
              std::max(bucket.max_value, other_bucket.max_value)};
  }
  for (const auto& [time_s, time_count] : other.time_counts) time_counts[time_s] += time_count;
  for (const auto& [period, sample] : other.peaks) keep_peak(peaks, period, sample);
}

double SampleSummary::get_percentile(double fraction) const {
  NIMBARA_CHECK(!histogram.empty(), "a percentile of {} samples without a histogram", count);
  std::vector<HistogramBucket> buckets;
  buckets.reserve(histogram.size());
  for (const auto& [key, bucket] : histogram) buckets.push_back(bucket);
  std::ranges::sort(buckets, {}, &HistogramBucket::max_value);
  double remaining_count = std::ceil(fraction * static_cast<double>(count));
  for (const HistogramBucket& bucket : buckets) {
    remaining_count -= static_cast<double>(bucket.count);
    if (remaining_count <= 0) return bucket.max_value;
  }
  return max_value;
}

double SampleSummary::get_peak_per_second() const {
  NIMBARA_CHECK(count == 0 || !time_counts.empty(), "a peak of {} samples without times", count);
  std::uint64_t peak_count = 0;
  std::uint64_t window_count = 0;
  auto first = time_counts.begin();
  for (const auto& [time_s, time_count] : time_counts) {
    window_count += time_count;
    for (; time_s - first->first >= 1; ++first) window_count -= first->second;
    peak_count = std::max(peak_count, window_count);
  }
  return static_cast<double>(peak_count);
}

SampleSummary pool_categories(const CategorySummaries& summaries) {
  SampleSummary pooled;
  for (const auto& [category, summary] : summaries) pooled.merge_summary(summary);
  return pooled;
}

}  // namespace nimbara::bench
