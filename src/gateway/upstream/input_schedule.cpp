#include "gateway/upstream/input_schedule.h"

#include <tuple>

namespace nimbara::gateway {
namespace {

// Not a multiple of the step, so that some requests find the leader idle.
constexpr Duration request_interval = 233ms;

}  // namespace

void InputSchedule::add_deadline(const proto::MoveDeadline& deadline) {
  deadline_requests_.remove_request(0);
  deadlines_.add_deadline(deadline);
}

bool InputSchedule::try_start_send(proto::Inputs& inputs, Instant now) {
  // A worker on the main thread can't wait between its read and the send time.
  bool are_moves_due = now + MoveDeadlines::read_margin >= send_time_ || deadlines_.is_overdue(now);
  if (!deadlines_.is_empty()) send_time_ = deadlines_.get_send_time(now);
  // Only the deadline itself remains, and a late wake-up would miss it.
  are_moves_due = are_moves_due || deadlines_.is_overdue(send_time_);
  const bool is_empty = inputs.inputs().empty() && inputs.moves().empty();
  if (inputs.inputs_size() <= periodic_input_count_ &&
      (is_empty || !(are_moves_due || is_request_due(now)))) {
    return false;
  }
  periodic_input_count_ = 0;
  if (!is_request_due(now)) return true;
  deadline_requests_.add_request(0);
  std::ignore = deadline_requests_.take_due_requests(now);
  next_request_time_ = now + request_interval;
  inputs.set_send_time_ns(Duration{now.time_since_epoch()}.count());
  return true;
}

bool InputSchedule::is_request_due(Instant now) const {
  return now >= (deadline_requests_.has_request(0) ? deadline_requests_.get_deadline()
                                                   : next_request_time_);
}

}  // namespace nimbara::gateway
