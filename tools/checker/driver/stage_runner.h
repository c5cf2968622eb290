// Runs the jobs of the checker's stages on several threads.
#pragma once

#include <functional>

#include "tools/checker/checks/samples.h"
#include "tools/checker/driver/checker.h"

namespace nimbara::bench {

class StageRunner {
 public:
  explicit StageRunner(ProgressCallback report_progress)
      : report_progress_(std::move(report_progress)) {}

  // Calls `run_job` for each index below `job_count`, and keeps the samples that it adds. Rethrows
  // an exception of a job.
  void run_stage(std::string_view stage, std::size_t job_count,
                 const std::function<void(std::size_t, SampleSet&)>& run_job);

  [[nodiscard]] SampleSet& get_samples() { return samples_; }

 private:
  ProgressCallback report_progress_;
  SampleSet samples_;
};

}  // namespace nimbara::bench
