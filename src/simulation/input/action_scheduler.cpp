#include "simulation/input/action_scheduler.h"

#include <algorithm>
#include <cmath>

#include "core/check.h"
#include "core/limits.h"
#include "simulation/clock/step_scheduler.h"
#include "simulation/input/input_timing.h"

namespace nimbara::simulation {
namespace {

constexpr Duration examination_interval = 100ms;
constexpr std::size_t max_type_count = 4'096;  // Clients choose the names.
// Before an action of a burst is overdue, the burst's arrivals have decayed to under 1%.
constexpr Duration growth_time_constant = input_timing.max_queue_delay / 5;

}  // namespace

void ActionScheduler::start_poll(Instant now) {
  spent_time_ = {};
  const Duration interval = now - std::exchange(poll_time_, now);
  if (has_deferred_actors() && idle_time_ != Instant{}) {
    recent_growth_ *= std::exp(-to_seconds(interval) / to_seconds(growth_time_constant));
    return;
  }
  idle_time_ = now;
  overload_end_time_ = {};
  recent_growth_ = 0;
  shedding_end_time_ = {};
  if (histories_.empty()) return;
  histories_ = {};
  type_durations_ = {};
}

void ActionScheduler::record_completion(ObjectId actor, std::size_t type_hash, Duration duration) {
  --recent_growth_;
  if (poll_time_ == idle_time_) return;
  auto& [times, latest_type_hash, latest_run_duration] = histories_[actor];
  if (times.size() == max_action_window) times.erase(times.begin());
  times.push_back(poll_time_);
  latest_type_hash = type_hash;
  latest_run_duration = duration;
  if (type_durations_.size() == max_type_count) type_durations_ = {};
  type_durations_[type_hash] = duration;
}

void ActionScheduler::record_run(ObjectId actor, Duration duration) {
  spent_time_ += duration;
  if (actor != turn_.actor) return;
  if (!turn_.latest_run_duration)
    mean_run_duration_ += (duration - mean_run_duration_) / cost_smoothing_divisor;
  turn_.latest_run_duration = duration;
  turn_.spent_time += duration;
}

// The actions that remain at the end of a sustained overload are no burst.
void ActionScheduler::record_refusal(Duration duration) {
  spent_time_ += duration;
  if (recent_growth_ > 0) shedding_end_time_ = poll_time_ + 2 * input_timing.max_queue_delay;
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

// An actor that needs less than an equal share of the time waits only because a round is long. One
// that sends more than its turns serve is above its share. A burst has no recent arrivals, and is
// served whole. One actor's counts can't resolve rates that differ by less than two actions per
// period, nor a period without a turn, so the growth of the whole backlog decides then.
ActionScheduler::Decision ActionScheduler::decide_late_action(const LateAction& action) const {
  // The first action of a type runs, to show its cost.
  const auto type = type_durations_.find(action.type_hash);
  Duration duration = type == type_durations_.end() ? Duration{} : type->second;
  std::int64_t run_count = 0;
  if (const auto entry = histories_.find(action.actor); entry != histories_.end()) {
    const auto& [times, latest_type_hash, latest_run_duration] = entry->second;
    run_count = times.end() - std::ranges::lower_bound(times, poll_time_ - action.period);
    if (latest_type_hash == action.type_hash) duration = latest_run_duration;
  }
  const Duration demand = (run_count + action.arrival_count + 1) * duration;
  if (demand * (std::ssize(deferred_ids_) + 1) < action.period) return Decision::run;
  const bool is_sustained = recent_growth_ > 0 || poll_time_ < shedding_end_time_;
  const bool is_above_share = (run_count > 0 && action.arrival_count > run_count + 1) ||
                              (is_sustained && action.arrival_count >= run_count);
  return is_above_share && action.is_refusable ? Decision::refuse : Decision::await_turn;
}

std::vector<ObjectId> ActionScheduler::collect_actors_to_examine() {
  if (get_backlog_duration() < input_timing.dilation_queue_delay || poll_time_ < examination_time_)
    return {};
  examination_time_ = poll_time_ + examination_interval;
  return {deferred_ids_.begin(), deferred_ids_.end()};
}

// The actor's next action is expected to take as long as its latest one.
bool ActionScheduler::can_continue_turn(ObjectId actor) const {
  return actor == turn_.actor &&
         (!turn_.latest_run_duration ||
          turn_.spent_time + *turn_.latest_run_duration < mean_run_duration_);
}

}  // namespace nimbara::simulation
