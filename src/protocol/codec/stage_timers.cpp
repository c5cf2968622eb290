#include "protocol/codec/stage_timers.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

namespace nimbara {

void StageTimers::record_duration(proto::Stage stage, Duration duration) {
  const double microseconds = std::max(1.0, to_milliseconds(duration) * 1e3);
  const auto bucket = static_cast<int>(std::ceil(std::log2(microseconds) * buckets_per_octave));
  ++histograms_[stage][std::min(bucket, bucket_count - 1)];
}

void StageTimers::add_report(const proto::StageReport& report) {
  for (const proto::StageReport::Bucket& bucket : report.buckets()) {
    if (proto::Stage_IsValid(bucket.stage()) && bucket.index() < bucket_count) {
      histograms_[bucket.stage()][bucket.index()] += bucket.count();
    }
  }
}

proto::StageReport StageTimers::take_report() {
  proto::StageReport report;
  for (int stage = 0; stage < proto::Stage_ARRAYSIZE; ++stage) {
    for (int index = 0; index < bucket_count; ++index) {
      if (histograms_[stage][index] == 0) continue;
      proto::StageReport::Bucket& bucket = *report.add_buckets();
      bucket.set_stage(static_cast<proto::Stage>(stage));
      bucket.set_index(index);
      bucket.set_count(std::exchange(histograms_[stage][index], 0));
    }
  }
  return report;
}

void StageTimers::describe_stages(proto::Status& status) const {
  for (int stage = 0; stage < proto::Stage_ARRAYSIZE; ++stage) {
    const Histogram& histogram = histograms_[stage];
    const std::uint64_t count = std::reduce(histogram.begin(), histogram.end());
    if (count == 0) continue;
    proto::Status::StageLatency& latency = *status.add_stages();
    latency.set_stage(static_cast<proto::Stage>(stage));
    latency.set_count(count);
    latency.set_p50_us(find_percentile_us(histogram, 0.50 * static_cast<double>(count)));
    latency.set_p99_us(find_percentile_us(histogram, 0.99 * static_cast<double>(count)));
  }
}

void StageTimers::add_metrics(HealthReport& report) const {
  constexpr int first_exported_index = 8 * buckets_per_octave;  // 256 microseconds.
  for (int stage = 0; stage < proto::Stage_ARRAYSIZE; ++stage) {
    Metric& metric = report.add_metric("log_stage_seconds", "Stages from a slot to its frames", 0);
    metric.labels = {{"stage", get_stage_name(static_cast<proto::Stage>(stage))}};
    std::uint64_t count = 0;
    for (int index = 0; index < bucket_count; ++index) {
      const double bound_s = std::exp2(static_cast<double>(index) / buckets_per_octave) / 1e6;
      count += histograms_[stage][index];
      metric.value += bound_s * static_cast<double>(histograms_[stage][index]);
      if (index >= first_exported_index && index % buckets_per_octave == 0)
        metric.buckets.push_back({bound_s, count});
    }
    metric.buckets.push_back({std::numeric_limits<double>::infinity(), count});
  }
}

std::uint32_t StageTimers::find_percentile_us(const Histogram& histogram, double rank) {
  int index = 0;
  for (; index < bucket_count - 1; ++index) {
    rank -= static_cast<double>(histogram[index]);
    if (rank <= 0) break;
  }
  return static_cast<std::uint32_t>(std::exp2(static_cast<double>(index) / buckets_per_octave));
}

std::string get_stage_name(proto::Stage stage) {
  return boost::to_lower_copy(boost::erase_first_copy(proto::Stage_Name(stage), "STAGE_"));
}

}  // namespace nimbara
