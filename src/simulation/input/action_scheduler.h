// Bounds the time that a partition spends on actions in one poll, shares it between the actors, and
// decides when their backlog slows the clock or is shed (journal/action-overload.md).
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/containers.h"
#include "core/ids.h"
#include "core/time.h"

namespace nimbara::simulation {

// Deferred actors take turns in round-robin order. A turn has one action, and further ones while it
// is shorter than a mean action, so an actor with cheap actions gets as much time as the others.
// The steps between the polls save a backlog in parts.
class ActionScheduler {
 public:
  enum class Decision : std::uint8_t { await_turn, run, refuse };
  // An actor's next action, which has waited for dilation_queue_delay.
  struct LateAction {
    ObjectId actor{};
    std::size_t type_hash = 0;
    Duration period{};
    std::int64_t arrival_count = 0;  // The actions that the actor has sent in the last `period`.
    bool is_refusable = false;
  };

  void start_poll(Instant now);
  // Call it once for each new action.
  void record_arrival() { ++growth_; }
  // Call it once for each action that has its result and was not shed, with its last run's time.
  void record_completion(ObjectId actor, std::size_t type_hash, Duration duration);
  // Call it after each action that has run. `duration` is the time that it took.
  void record_run(ObjectId actor, Duration duration);
  // Call it after a run that has left its action waiting for an answer.
  void record_wait(ObjectId actor);
  // A refusal for overload is no part of its actor's share.
  void record_refusal(Duration duration);
  // Defers all actors until the next poll.
  void spend_budget() { spent_time_ = time_budget; }
  [[nodiscard]] bool is_budget_spent() const { return spent_time_ >= time_budget; }
  [[nodiscard]] bool has_deferred_actors() const { return !deferred_id_set_.empty(); }

  // Returns false, and defers `actor`, unless its next action may run now. Reruns precede first
  // runs, since they hold objects and answers, and their earlier runs would otherwise be wasted.
  [[nodiscard]] bool admit_actor(ObjectId actor, bool is_rerun);
  // Returns the next deferred actor, unless the budget is spent. It may have left the partition.
  [[nodiscard]] std::optional<ObjectId> take_deferred_actor();

  // Returns for how long each poll has left actors deferred, or briefly waiting after a turn.
  [[nodiscard]] Duration get_backlog_duration() const { return poll_time_ - idle_time_; }
  // Call it for each player's action that starts, with the part of the backlog that it has waited.
  void record_queue_delay(Duration delay);
  // True while players' actions wait so long for CPU time that the steps must yield theirs.
  [[nodiscard]] bool is_overloaded() const { return poll_time_ < overload_end_time_; }
  [[nodiscard]] Duration estimate_duration(ObjectId actor, std::size_t type_hash) const;
  [[nodiscard]] Decision decide_late_action(const LateAction& action) const;
  // Returns the deferred actors if it is time to look for late actions, and otherwise none.
  [[nodiscard]] std::vector<ObjectId> collect_actors_to_examine();
  // Call it if the budget has ended that examination.
  void repeat_examination() { examination_time_ = {}; }

 private:
  static constexpr Duration time_budget = 25ms;

  struct Turn {
    ObjectId actor{};
    std::optional<Duration> latest_run_duration;
    Duration spent_time{};
  };

  struct ActorHistory {
    std::vector<Instant> completion_times;  // The latest ones, at most max_action_window.
    std::size_t latest_type_hash = 0;
    Duration latest_run_duration{};
  };

  [[nodiscard]] bool can_continue_turn(ObjectId actor) const;
  [[nodiscard]] bool is_growing() const { return growth_ > former_growth_; }

  Duration spent_time_{};  // Since start_poll.
  Instant poll_time_;
  Instant idle_time_;
  Instant overload_end_time_;
  std::deque<ObjectId> deferred_ids_;
  std::deque<ObjectId> rerun_ids_;
  HashSet<ObjectId> deferred_id_set_;  // The actors of both queues.
  Turn turn_;
  bool is_turn_interrupted_ = false;  // By the budget. Its actor is the first deferred one.
  Duration mean_run_duration_{};      // Smoothed over the first actions of the turns.
  Instant examination_time_;
  // The latest actor whose turn has ended in a wait. The backlog lasts until its action's result,
  // or until pause_end_time_, since all of its actors may wait at once.
  ObjectId waiting_actor_{};
  Instant pause_end_time_;
  // These cover only the current backlog.
  HashMap<ObjectId, ActorHistory> histories_;
  HashMap<std::size_t, Duration> type_durations_;  // The latest run of each type of action.
  Instant shedding_end_time_;
  std::int64_t growth_ = 0;         // Arrivals less completions.
  std::int64_t former_growth_ = 0;  // Its value before the first of growth_samples_.
  std::deque<std::pair<Instant, std::int64_t>> growth_samples_;  // Its values at the recent polls.
};

}  // namespace nimbara::simulation
