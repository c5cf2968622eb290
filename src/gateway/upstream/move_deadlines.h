// The times at which a gateway reads and sends its players' moves, so that they meet the next step.
#pragma once

#include <array>
#include <optional>

#include "core/time.h"
#include "protocol/peer.pb.h"

namespace nimbara::gateway {

// Each MoveDeadline is too early by its request's queueing delay, so moves meet all recent ones.
class MoveDeadlines {
 public:
  void add_deadline(const proto::MoveDeadline& deadline);
  [[nodiscard]] bool is_empty() const { return deadline_count_ == 0; }

  // Returns the first time after `now` at which the main thread sends the moves of all workers.
  // Requires a deadline.
  [[nodiscard]] Instant get_send_time(Instant now) const;
  // Returns whether moves have missed the last send time of a step, but may still meet that step.
  [[nodiscard]] bool is_overdue(Instant now) const;
  // Returns until when players' inputs may stay in their sockets.
  [[nodiscard]] Instant get_read_time(Instant now) const;
  // Returns the next time after `now` at which a read must interrupt other work, so that the inputs
  // meet their step. There are two per step: most inputs are read at the first.
  [[nodiscard]] Instant get_urgent_read_time(Instant now) const;

  // An urgent read precedes its send time by this much, for the wake-up and the reads.
  static constexpr Duration read_margin = 300us;

 private:
  // Returns the earliest deadline from `time` on.
  [[nodiscard]] Instant find_deadline(Instant time) const;

  Duration step_duration_{};
  std::array<Duration, 16> phases_{};  // The latest deadlines, modulo step_duration_.
  std::size_t deadline_count_ = 0;
};

}  // namespace nimbara::gateway
