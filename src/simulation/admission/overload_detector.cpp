#include "simulation/admission/overload_detector.h"

#include <algorithm>
#include <utility>

namespace nimbara::simulation {
namespace {

// The saturation rises above a utilization of 80%, so brief gaps in a backlog don't end it.
constexpr int idle_time_weight = 4;
constexpr Duration max_saturation = max_started_action_delay + 1s;
// The arrivals of a shorter burst have left it before any of its actions is overdue.
constexpr Duration growth_window = max_queue_delay / 2;
constexpr Duration growth_sample_interval = 25ms;
// A refusal is a transaction, and can cost a fifth of a cheap action. Beyond this share of the
// time, actions wait instead, and the players' windows hold back further ones.
constexpr int shedding_time_divisor = 10;
constexpr Duration max_shedding_credit = 25ms;

Duration update_saturation(Duration saturation, Duration elapsed_time, Duration busy_time) {
  return std::clamp(saturation + busy_time - idle_time_weight * (elapsed_time - busy_time),
                    Duration{}, max_saturation);
}

}  // namespace

void OverloadDetector::finish_poll(Instant now, bool has_cpu_backlog, bool has_query_backlog) {
  const Duration elapsed_time = std::min(now - std::exchange(poll_time_, now), max_saturation);
  const Duration run_time = std::min(std::exchange(run_time_, {}), elapsed_time);
  cpu_saturation_ =
      update_saturation(cpu_saturation_, elapsed_time,
                        std::exchange(had_cpu_backlog_, has_cpu_backlog) ? elapsed_time : run_time);
  query_saturation_ = update_saturation(
      query_saturation_, elapsed_time,
      std::exchange(had_query_backlog_, has_query_backlog) ? elapsed_time : Duration{});
  shedding_credit_ =
      std::min(shedding_credit_ + elapsed_time / shedding_time_divisor, max_shedding_credit);
  if (cpu_saturation_ == Duration{} && query_saturation_ == Duration{}) shedding_end_time_ = {};
  sample_growth();
}

// The actions that remain at the end of a sustained overload are no burst.
void OverloadDetector::record_shed_action(Duration duration) {
  run_time_ += duration;
  shedding_credit_ -= duration;
  if (is_growing_) shedding_end_time_ = poll_time_ + 2 * max_queue_delay;
}

void OverloadDetector::sample_growth() {
  if (!growth_samples_.empty() &&
      poll_time_ < growth_samples_.back().first + growth_sample_interval)
    return;
  growth_samples_.emplace_back(poll_time_, growth_);
  while (growth_samples_.size() > 1 && growth_samples_[1].first <= poll_time_ - growth_window)
    growth_samples_.pop_front();
  is_growing_ = growth_ > growth_samples_.front().second;
}

}  // namespace nimbara::simulation
