// Bounds the time that a partition spends on actions in one poll, and shares it between the actors.
#pragma once

#include <deque>
#include <optional>

#include "core/containers.h"
#include "core/ids.h"
#include "core/time.h"

namespace nimbara::simulation {

// Deferred actors run in round-robin order, one action each. The steps between the polls save a
// backlog in parts, and one actor's backlog delays the others by one action.
class ActionScheduler {
 public:
  void start_poll(Instant now) {
    spent_time_ = {};
    if (!has_deferred_actors() || idle_time_ == Instant{}) idle_time_ = now;
    backlog_duration_ = now - idle_time_;
  }
  // Returns for how long each poll has left actors deferred.
  [[nodiscard]] Duration get_backlog_duration() const { return backlog_duration_; }
  void record_spent_time(Duration duration) { spent_time_ += duration; }
  [[nodiscard]] bool is_budget_spent() const { return spent_time_ >= time_budget; }
  [[nodiscard]] bool has_deferred_actors() const { return !deferred_ids_.empty(); }

  // Returns false, and defers `actor`, unless its next action may start now.
  [[nodiscard]] bool admit_actor(ObjectId actor) {
    if (!is_budget_spent() && !has_deferred_actors()) return true;
    if (deferred_id_set_.insert(actor).second) deferred_ids_.push_back(actor);
    return false;
  }
  // Returns the next deferred actor, unless the budget is spent. It may have left the partition.
  [[nodiscard]] std::optional<ObjectId> take_deferred_actor() {
    if (is_budget_spent() || !has_deferred_actors()) return std::nullopt;
    const ObjectId actor = deferred_ids_.front();
    deferred_ids_.pop_front();
    deferred_id_set_.erase(actor);
    return actor;
  }

 private:
  static constexpr Duration time_budget = 25ms;

  Duration spent_time_{};  // Since start_poll.
  Instant idle_time_;
  Duration backlog_duration_{};
  std::deque<ObjectId> deferred_ids_;
  HashSet<ObjectId> deferred_id_set_;
};

}  // namespace nimbara::simulation
