// Histograms of the stages between the start of a slot and its last frame.
#pragma once

#include <array>

#include "core/health_report.h"
#include "core/time.h"
#include "protocol/peer.pb.h"

namespace nimbara {

class StageTimers {
 public:
  void record_duration(proto::Stage stage, Duration duration);
  // Ignores unknown stages and buckets.
  void add_report(const proto::StageReport& report);
  // Returns the counts since the previous call.
  [[nodiscard]] proto::StageReport take_report();
  // Adds an element to `status.stages` for each stage that has a sample.
  void describe_stages(proto::Status& status) const;
  // Adds a histogram with one bucket per octave for each stage.
  void add_metrics(HealthReport& report) const;

 private:
  // Bucket i ends at 2^(i / 16) microseconds, so a percentile is at most 4.5% too high.
  static constexpr int buckets_per_octave = 16;
  static constexpr int bucket_count = 24 * buckets_per_octave;
  using Histogram = std::array<std::uint64_t, bucket_count>;

  [[nodiscard]] static std::uint32_t find_percentile_us(const Histogram& histogram, double rank);

  std::array<Histogram, proto::Stage_ARRAYSIZE> histograms_{};
};

// Returns, for example, "commit" for STAGE_COMMIT.
[[nodiscard]] std::string get_stage_name(proto::Stage stage);

}  // namespace nimbara
