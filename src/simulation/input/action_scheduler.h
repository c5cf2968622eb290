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
  void start_poll(Instant now);
  // Call it after each action that has run. `duration` is the time that it took.
  void record_run(ObjectId actor, Duration duration);
  // A refusal for overload is no part of its actor's share.
  void record_refusal(Duration duration) { spent_time_ += duration; }
  [[nodiscard]] bool is_budget_spent() const { return spent_time_ >= time_budget; }
  [[nodiscard]] bool has_deferred_actors() const { return !deferred_ids_.empty(); }

  // Returns false, and defers `actor`, unless its next action may start now.
  [[nodiscard]] bool admit_actor(ObjectId actor);
  // Returns the next deferred actor, unless the budget is spent. It may have left the partition.
  [[nodiscard]] std::optional<ObjectId> take_deferred_actor();

  // Returns for how long each poll has left actors deferred.
  [[nodiscard]] Duration get_backlog_duration() const { return poll_time_ - idle_time_; }
  // Call it for each player's action that starts, with the part of the backlog that it has waited.
  void record_queue_delay(Duration delay);
  // True while players' actions wait so long for CPU time that the steps must yield theirs.
  [[nodiscard]] bool is_overloaded() const { return poll_time_ < overload_end_time_; }
  // Returns how many actions of `actor` have run in the last `period` of the backlog.
  [[nodiscard]] std::size_t count_recent_runs(ObjectId actor, Duration period) const;

 private:
  static constexpr Duration time_budget = 25ms;

  struct Turn {
    ObjectId actor{};
    std::optional<Duration> latest_run_duration;
    Duration spent_time{};
  };

  [[nodiscard]] bool can_continue_turn(ObjectId actor) const;

  Duration spent_time_{};  // Since start_poll.
  Instant poll_time_;
  Instant idle_time_;
  Instant overload_end_time_;
  std::deque<ObjectId> deferred_ids_;
  HashSet<ObjectId> deferred_id_set_;
  Turn turn_;
  bool is_turn_interrupted_ = false;  // By the budget. Its actor is the first deferred one.
  Duration mean_run_duration_{};      // Smoothed over the first actions of the turns.
  // The poll times of each actor's latest runs, at most max_action_window, during a backlog.
  HashMap<ObjectId, std::vector<Instant>> run_times_;
};

}  // namespace nimbara::simulation
