#include "tools/checker/driver/stage_runner.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

namespace nimbara::bench {
namespace {

constexpr unsigned max_thread_count = 64;

}  // namespace

void StageRunner::run_stage(std::string_view stage, std::size_t job_count,
                            const std::function<void(std::size_t, SampleSet&)>& run_job) {
  if (report_progress_) report_progress_(stage, 0);
  std::atomic<std::size_t> next_job = 0;
  std::vector<std::future<SampleSet>> workers(std::min<std::size_t>(
      std::clamp(std::thread::hardware_concurrency(), 1U, max_thread_count), job_count));
  for (std::future<SampleSet>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      SampleSet samples;
      for (std::size_t job = next_job++; job < job_count; job = next_job++) run_job(job, samples);
      return samples;
    });
  }
  for (std::future<SampleSet>& worker : workers) {
    while (worker.wait_for(250ms) != std::future_status::ready) {
      if (!report_progress_) continue;
      report_progress_(stage, std::min(1.0, static_cast<double>(next_job) / job_count));
    }
    samples_.append_samples(worker.get());
  }
}

}  // namespace nimbara::bench
