#include "simulation/input/action_scheduler.h"

#include <algorithm>

#include "core/check.h"
#include "core/limits.h"
#include "simulation/clock/step_scheduler.h"
#include "simulation/input/input_timing.h"

namespace nimbara::simulation {
namespace {

constexpr Duration examination_interval = 100ms;
constexpr Duration max_backlog_pause = 250ms;
constexpr std::size_t max_type_count = 4'096;  // Clients choose the names.
// The arrivals of a shorter burst have left it before any of its actions is overdue.
constexpr Duration growth_window = input_timing.max_queue_delay / 2;

}  // namespace

void ActionScheduler::start_poll(Instant now) {
  spent_time_ = {};
  poll_time_ = now;
  if ((has_deferred_actors() || now < pause_end_time_) && idle_time_ != Instant{}) {
    growth_samples_.emplace_back(now, growth_);
    for (; growth_samples_.front().first < now - growth_window; growth_samples_.pop_front())
      former_growth_ = growth_samples_.front().second;
    return;
  }
  idle_time_ = now;
  overload_end_time_ = {};
  former_growth_ = growth_;
  growth_samples_.clear();
  shedding_end_time_ = {};
  if (histories_.empty()) return;
  histories_ = {};
  type_durations_ = {};
}

void ActionScheduler::record_completion(ObjectId actor, std::size_t type_hash, Duration duration) {
  --growth_;
  if (actor == waiting_actor_) pause_end_time_ = {};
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

void ActionScheduler::record_wait(ObjectId actor) {
  if (actor != turn_.actor) return;
  waiting_actor_ = actor;
  pause_end_time_ = poll_time_ + max_backlog_pause;
}

// The actions that remain at the end of a sustained overload are no burst.
void ActionScheduler::record_refusal(Duration duration) {
  spent_time_ += duration;
  if (is_growing()) shedding_end_time_ = poll_time_ + 2 * input_timing.max_queue_delay;
}

bool ActionScheduler::admit_actor(ObjectId actor, bool is_rerun) {
  if (!is_budget_spent() && (!has_deferred_actors() || can_continue_turn(actor))) return true;
  if (!deferred_id_set_.insert(actor).second) return false;
  if (is_rerun) {
    rerun_ids_.push_back(actor);
    return false;
  }
  is_turn_interrupted_ |= can_continue_turn(actor);
  can_continue_turn(actor) ? deferred_ids_.push_front(actor) : deferred_ids_.push_back(actor);
  return false;
}

std::optional<ObjectId> ActionScheduler::take_deferred_actor() {
  if (!is_turn_interrupted_) turn_ = {};
  if (is_budget_spent() || !has_deferred_actors()) return std::nullopt;
  std::deque<ObjectId>& queue =
      std::exchange(is_turn_interrupted_, false) || rerun_ids_.empty() ? deferred_ids_ : rerun_ids_;
  turn_.actor = queue.front();
  queue.pop_front();
  const bool was_deferred = deferred_id_set_.erase(turn_.actor) == 1;
  NIMBARA_CHECK(was_deferred, "actor {} has two turns in one round", to_number(turn_.actor));
  return turn_.actor;
}

void ActionScheduler::record_queue_delay(Duration delay) {
  if (delay >= input_timing.dilation_queue_delay)
    overload_end_time_ = poll_time_ + input_timing.dilation_queue_delay;
}

// The first action of a type runs, to show its cost.
Duration ActionScheduler::estimate_duration(ObjectId actor, std::size_t type_hash) const {
  const auto history = histories_.find(actor);
  if (history != histories_.end() && history->second.latest_type_hash == type_hash)
    return history->second.latest_run_duration;
  const auto type = type_durations_.find(type_hash);
  return type == type_durations_.end() ? Duration{} : type->second;
}

// An actor that needs less than an equal share of the time waits only because a round is long. One
// that sends more than its turns serve is above its share. A burst has no recent arrivals, and is
// served whole. One actor's counts can't resolve rates that differ by less than two actions per
// period, nor a period without a turn, so the growth of the whole backlog decides then.
ActionScheduler::Decision ActionScheduler::decide_late_action(const LateAction& action) const {
  std::int64_t run_count = 0;
  if (const auto entry = histories_.find(action.actor); entry != histories_.end()) {
    const std::vector<Instant>& times = entry->second.completion_times;
    run_count = times.end() - std::ranges::lower_bound(times, poll_time_ - action.period);
  }
  const Duration demand =
      (run_count + action.arrival_count + 1) * estimate_duration(action.actor, action.type_hash);
  if (demand * (std::ssize(deferred_id_set_) + 1) < action.period) return Decision::run;
  const bool is_sustained = is_growing() || poll_time_ < shedding_end_time_;
  const bool is_above_share = (run_count > 0 && action.arrival_count > run_count + 1) ||
                              (is_sustained && action.arrival_count >= run_count);
  return is_above_share && action.is_refusable ? Decision::refuse : Decision::await_turn;
}

std::vector<ObjectId> ActionScheduler::collect_actors_to_examine() {
  if (get_backlog_duration() < input_timing.dilation_queue_delay || poll_time_ < examination_time_)
    return {};
  examination_time_ = poll_time_ + examination_interval;
  std::vector<ObjectId> actors(rerun_ids_.begin(), rerun_ids_.end());
  actors.insert(actors.end(), deferred_ids_.begin(), deferred_ids_.end());
  return actors;
}

// The actor's next action is expected to take as long as its latest one.
bool ActionScheduler::can_continue_turn(ObjectId actor) const {
  return actor == turn_.actor &&
         (!turn_.latest_run_duration ||
          turn_.spent_time + *turn_.latest_run_duration < mean_run_duration_);
}

}  // namespace nimbara::simulation
