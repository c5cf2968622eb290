#include "gateway/upstream/input_schedule.h"

#include <algorithm>
#include <tuple>

#include "protocol/codec/packed_moves.h"

namespace nimbara::gateway {
namespace {

// Not a multiple of the step, so that some requests find the leader idle.
constexpr Duration request_interval = 233ms;
constexpr std::size_t max_deadline_count = 16;
// From this long before a deadline until this long after it, moves are sent at once.
constexpr Duration lead_margin = 3ms;
constexpr Duration trailing_margin = 1ms;
constexpr Duration min_read_interval = 1ms;
constexpr Duration max_read_interval = 8ms;
constexpr Duration last_read_margin = 300us;  // For the wake-up and the reads.

}  // namespace

void InputSchedule::add_deadline(const proto::MoveDeadline& deadline) {
  deadline_requests_.remove_request(0);
  const Duration step_duration{deadline.step_ns()};
  if (step_duration <= Duration{} || step_duration > 1s) return;
  step_duration_ = step_duration;
  if (deadline_phases_.size() == max_deadline_count) deadline_phases_.pop_front();
  deadline_phases_.push_back(Duration{deadline.deadline_ns()} % step_duration);
}

Instant InputSchedule::get_send_time(const proto::Inputs& inputs, Instant now) {
  if (!inputs.inputs().empty() || deadline_phases_.empty() || is_request_due(now)) return now;
  if (!move_send_time_) move_send_time_ = get_move_send_time(now, get_deadline(now) - lead_margin);
  return *move_send_time_;
}

// The intervals halve towards the deadline, so that an action keeps the time for a handoff.
Instant InputSchedule::get_read_time(Instant now) const {
  if (deadline_phases_.empty()) return now + min_read_interval;
  const Duration remainder = get_deadline(now) - last_read_margin - now;
  const Duration interval =
      remainder < 2 * min_read_interval ? remainder : std::min(remainder / 2, max_read_interval);
  return std::min(now + interval, move_send_time_.value_or(Instant::max()));
}

Instant InputSchedule::get_urgent_read_time(Instant now) const {
  if (deadline_phases_.empty()) return Instant::max();
  const Instant deadline = get_deadline(now + trailing_margin + last_read_margin + 1ns);
  return deadline - (now < deadline - lead_margin ? lead_margin : last_read_margin);
}

bool InputSchedule::is_request_due(Instant now) const {
  return now >= (deadline_requests_.has_request(0) ? deadline_requests_.get_deadline()
                                                   : next_request_time_);
}

Instant InputSchedule::get_deadline(Instant now) const {
  const Instant start_time = now - trailing_margin;
  Duration min_distance = step_duration_;
  for (const Duration phase : deadline_phases_) {
    const Duration distance = (phase - start_time.time_since_epoch()) % step_duration_;
    min_distance = std::min(min_distance, (distance + step_duration_) % step_duration_);
  }
  return start_time + min_distance;
}

void InputSchedule::start_send(proto::Inputs& inputs, Instant now) {
  move_send_time_.reset();
  if (!is_request_due(now)) return;
  deadline_requests_.add_request(0);
  std::ignore = deadline_requests_.take_due_requests(now);
  next_request_time_ = now + request_interval;
  inputs.set_send_time_ns(Duration{now.time_since_epoch()}.count());
}

}  // namespace nimbara::gateway
