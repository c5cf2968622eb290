// Measures for how long a node has been saturated, and decides whether it sheds late actions.
#pragma once

#include <algorithm>
#include <deque>

#include "core/time.h"

namespace nimbara::simulation {

// A partition slows its clock to the floor once a player's action has waited this long for a CPU.
inline constexpr Duration dilation_queue_delay = 1'250ms;
// A sustained overload sheds the actions of this age.
inline constexpr Duration max_queue_delay = 2'500ms;
// First runs then start just before that age, so an action that has started gets longer.
inline constexpr Duration max_started_action_delay = 3s;

static_assert(max_queue_delay >= dilation_queue_delay + 1s, "two steps at the floor must precede");
static_assert(max_started_action_delay <= 3s,
              "a client and a slow step need 2 s of an input's 5 s");

// An action's age counts only up to the duration of the saturation, so a wait for a failover or for
// a stopped shard is no overload. Every method takes constant time.
class OverloadDetector {
 public:
  // Call it at the end of each poll, with whether players still wait for each resource.
  void finish_poll(Instant now, bool has_cpu_backlog, bool has_query_backlog);
  // Call it for each change of the number of pending actions, except by shedding.
  void add_pending_actions(std::int64_t count) { growth_ += count; }
  void record_run(Duration duration) { run_time_ += duration; }
  void record_shed_action(Duration duration);

  [[nodiscard]] Duration get_cpu_saturation() const { return cpu_saturation_; }
  [[nodiscard]] Duration get_query_saturation() const { return query_saturation_; }
  [[nodiscard]] bool may_have_late_actions() const {
    return std::max(cpu_saturation_, query_saturation_) >= dilation_queue_delay;
  }
  // False for a burst, which is served whole, and while refusals have used up their share of time.
  [[nodiscard]] bool can_shed() const {
    return (is_growing_ || poll_time_ < shedding_end_time_) && shedding_credit_ > Duration{};
  }

 private:
  void sample_growth();

  Instant poll_time_;
  bool had_cpu_backlog_ = false;  // At the end of the latest poll, as is the next.
  bool had_query_backlog_ = false;
  Duration run_time_{};  // Since that poll.
  Duration cpu_saturation_{};
  Duration query_saturation_{};
  std::int64_t growth_ = 0;
  std::deque<std::pair<Instant, std::int64_t>> growth_samples_;
  bool is_growing_ = false;
  Instant shedding_end_time_;
  Duration shedding_credit_{};
};

}  // namespace nimbara::simulation
