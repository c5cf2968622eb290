#include "gateway/upstream/move_deadlines.h"

#include <algorithm>
#include <span>

namespace nimbara::gateway {
namespace {

// Most moves are sent early, so that a late wake-up makes few miss their step.
constexpr Duration bulk_margin = 12ms;
constexpr Duration lead_margin = 3ms;
constexpr Duration trailing_margin = 1ms;  // Moves may meet a step this long after its deadline.
constexpr Duration min_read_interval = 1ms;
constexpr Duration max_read_interval = 8ms;

}  // namespace

void MoveDeadlines::add_deadline(const proto::MoveDeadline& deadline) {
  const Duration step_duration{deadline.step_ns()};
  if (step_duration <= Duration{} || step_duration > 1s) return;
  step_duration_ = step_duration;
  phases_[deadline_count_++ % phases_.size()] = Duration{deadline.deadline_ns()} % step_duration;
}

// The deadlines that shortly follow another belong to the same step.
Instant MoveDeadlines::get_send_time(Instant now) const {
  Instant deadline = find_deadline(now - trailing_margin);
  if (deadline <= now) deadline = find_deadline(deadline + trailing_margin + 1ns);
  for (const Duration margin : {bulk_margin, lead_margin}) {
    if (now < deadline - margin) return deadline - margin;
  }
  return deadline;
}

bool MoveDeadlines::is_overdue(Instant now) const {
  return is_empty() || find_deadline(now - trailing_margin) <= now;
}

// The intervals halve towards the deadline, so that an action keeps the time for a handoff.
Instant MoveDeadlines::get_read_time(Instant now) const {
  if (is_empty()) return now + min_read_interval;
  const Duration remainder = find_deadline(now - trailing_margin) - read_margin - now;
  const Duration interval =
      remainder < 2 * min_read_interval ? remainder : std::min(remainder / 2, max_read_interval);
  return std::min(now + interval, get_urgent_read_time(now));
}

Instant MoveDeadlines::get_urgent_read_time(Instant now) const {
  if (is_empty()) return Instant::max();
  const Instant last_read_time = find_deadline(now + read_margin + 1ns) - read_margin;
  return now < last_read_time - lead_margin ? last_read_time - lead_margin : last_read_time;
}

Instant MoveDeadlines::find_deadline(Instant time) const {
  Duration min_distance = step_duration_;
  for (const Duration phase : std::span(phases_).first(std::min(deadline_count_, phases_.size()))) {
    const Duration distance = (phase - time.time_since_epoch()) % step_duration_;
    min_distance = std::min(min_distance, (distance + step_duration_) % step_duration_);
  }
  return time + min_distance;
}

}  // namespace nimbara::gateway
