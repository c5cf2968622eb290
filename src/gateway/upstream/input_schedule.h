// Decides when a gateway sends its collected inputs to a shard's leader.
#pragma once

#include <deque>
#include <optional>

#include "core/request_tracker.h"
#include "protocol/peer.pb.h"

namespace nimbara::gateway {

// Moves wait until shortly before a step, and any other input is due at once. Each MoveDeadline is
// too early by its request's queueing delay, so moves meet all recent deadlines.
class InputSchedule {
 public:
  void add_deadline(const proto::MoveDeadline& deadline);
  // `inputs` is not empty. Call start_send once the result is not after `now`.
  [[nodiscard]] Instant get_send_time(const proto::Inputs& inputs, Instant now);
  // Adds the request for a deadline to `inputs`, if one is due.
  void start_send(proto::Inputs& inputs, Instant now);
  void handle_leader_change() { deadline_requests_.restart_destination(); }
  // Returns until when players' inputs may stay in their sockets.
  [[nodiscard]] Instant get_read_time(Instant now) const;
  // Returns the next time after `now` at which a read must interrupt other work, so that the inputs
  // meet their step. There are two per step: most inputs are read at the first.
  [[nodiscard]] Instant get_urgent_read_time(Instant now) const;

 private:
  [[nodiscard]] bool is_request_due(Instant now) const;
  // Returns the earliest deadline that is not long past. Requires one.
  [[nodiscard]] Instant get_deadline(Instant now) const;

  Duration step_duration_{};
  std::deque<Duration> deadline_phases_;  // The latest ones, modulo step_duration_.
  std::optional<Instant> move_send_time_;
  // At most one request is unanswered, so none measures the queueing delay of a whole stall.
  RequestTracker<int> deadline_requests_{
      {.credit_count = 1, .initial_timeout = 250ms, .max_timeout = 1s}, /*jitter_seed=*/1};
  Instant next_request_time_;
};

}  // namespace nimbara::gateway
