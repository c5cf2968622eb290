#include "simulation/input/action_scheduler.h"

#include <algorithm>

#include "core/check.h"
#include "core/limits.h"
#include "simulation/clock/step_scheduler.h"
#include "simulation/input/input_timing.h"

namespace nimbara::simulation {

void ActionScheduler::start_poll(Instant now) {
  spent_time_ = {};
  poll_time_ = now;
  if (has_deferred_actors() && idle_time_ != Instant{}) return;
  idle_time_ = now;
  overload_end_time_ = {};
  if (!run_times_.empty()) run_times_ = {};
}

void ActionScheduler::record_run(ObjectId actor, Duration duration) {
  spent_time_ += duration;
  if (poll_time_ > idle_time_) {
    std::vector<Instant>& times = run_times_[actor];
    if (times.size() == max_action_window) times.erase(times.begin());
    times.push_back(poll_time_);
  }
  if (actor != turn_.actor) return;
  if (!turn_.latest_run_duration)
    mean_run_duration_ += (duration - mean_run_duration_) / cost_smoothing_divisor;
  turn_.latest_run_duration = duration;
  turn_.spent_time += duration;
}

bool ActionScheduler::admit_actor(ObjectId actor) {
  if (!is_budget_spent() && (!has_deferred_actors() || can_continue_turn(actor))) return true;
  if (!deferred_id_set_.insert(actor).second) return false;
  is_turn_interrupted_ |= can_continue_turn(actor);
  can_continue_turn(actor) ? deferred_ids_.push_front(actor) : deferred_ids_.push_back(actor);
  return false;
}

std::optional<ObjectId> ActionScheduler::take_deferred_actor() {
  if (!is_turn_interrupted_) turn_ = {};
  if (is_budget_spent() || !has_deferred_actors()) return std::nullopt;
  is_turn_interrupted_ = false;
  turn_.actor = deferred_ids_.front();
  deferred_ids_.pop_front();
  const bool was_deferred = deferred_id_set_.erase(turn_.actor) == 1;
  NIMBARA_CHECK(was_deferred, "actor {} has two turns in one round", to_number(turn_.actor));
  return turn_.actor;
}

void ActionScheduler::record_queue_delay(Duration delay) {
  if (delay >= input_timing.dilation_queue_delay)
    overload_end_time_ = poll_time_ + input_timing.dilation_queue_delay;
}

std::size_t ActionScheduler::count_recent_runs(ObjectId actor, Duration period) const {
  const auto entry = run_times_.find(actor);
  if (entry == run_times_.end()) return 0;
  return static_cast<std::size_t>(entry->second.end() -
                                  std::ranges::lower_bound(entry->second, poll_time_ - period));
}

// The actor's next action is expected to take as long as its latest one.
bool ActionScheduler::can_continue_turn(ObjectId actor) const {
  return actor == turn_.actor &&
         (!turn_.latest_run_duration ||
          turn_.spent_time + *turn_.latest_run_duration < mean_run_duration_);
}

}  // namespace nimbara::simulation
