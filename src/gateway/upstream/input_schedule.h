// Decides when a gateway sends its workers' inputs to a shard's leader.
#pragma once

#include "core/request_tracker.h"
#include "gateway/upstream/move_deadlines.h"

namespace nimbara::gateway {

// Moves and periodic inputs wait for the send times of MoveDeadlines. Any other input is due at
// once.
class InputSchedule {
 public:
  void add_deadline(const proto::MoveDeadline& deadline);
  void handle_leader_change() { deadline_requests_.restart_destination(); }
  [[nodiscard]] const MoveDeadlines& get_deadlines() const { return deadlines_; }

  // So many of the unsent inputs only repeat earlier ones, as most keep-alives do.
  void add_periodic_inputs(int count) { periodic_input_count_ += count; }
  // Call it at get_send_time, and whenever `inputs` have grown. If it returns true, send them; it
  // has then added the request for a deadline, if one is due.
  [[nodiscard]] bool try_start_send(proto::Inputs& inputs, Instant now);
  [[nodiscard]] Instant get_send_time() const { return send_time_; }

 private:
  [[nodiscard]] bool is_request_due(Instant now) const;

  MoveDeadlines deadlines_;
  Instant send_time_ = Instant::max();
  // At most one request is unanswered, so none measures the queueing delay of a whole stall.
  RequestTracker<int> deadline_requests_{
      {.credit_count = 1, .initial_timeout = 250ms, .max_timeout = 1s}, /*jitter_seed=*/1};
  Instant next_request_time_;
  int periodic_input_count_ = 0;
};

}  // namespace nimbara::gateway
