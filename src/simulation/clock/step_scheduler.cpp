#include "simulation/clock/step_scheduler.h"

#include <algorithm>
#include <utility>

namespace nimbara::simulation {
namespace {

constexpr Duration max_script_slice = 2ms;
constexpr std::size_t clock_rate_step_count = 8;
// Gateways resend the moves when they see the takeover's map.
constexpr Duration move_resend_delay = 6ms;
constexpr int min_early_step_lead_percent = 30;
constexpr int max_early_step_lead_percent = 80;
// After the node, the replication, the leader's apply and a gateway's mirror each work on the rows.
constexpr int early_step_stage_count = 4;

}  // namespace

StepScheduler::StepScheduler(Duration step_duration, Slot covered_slot, Instant now)
    : step_duration_(step_duration), covered_slot_(covered_slot), last_finish_time_(now) {}

void StepScheduler::follow_clock(Slot current_slot) {
  if (to_number(covered_slot_) <= to_number(current_slot) + max_clock_skew_slot_count) return;
  covered_slot_ = current_slot;
  recent_slots_.clear();
  skipped_intervals_.clear();
}

void StepScheduler::prepare_first_step(Instant now, Slot covered_slot) {
  if (covered_slot == Slot{} || !recent_slots_.empty() || is_step_running()) return;
  if (covered_slot < covered_slot_) covered_slot_ = Slot{to_number(covered_slot_) - 1};
  earliest_step_time_ = now + move_resend_delay;
}

bool StepScheduler::can_catch_up(Slot covered_slot) const {
  return covered_slot != Slot{} && to_number(covered_slot) + max_catch_up_slot_count +
                                           max_transit_duration / step_duration_ >=
                                       to_number(covered_slot_);
}

bool StepScheduler::can_extrapolate_moves(Slot covered_slot, Duration round_trip) const {
  // A handoff to another shard needs two commits, and three messages between the servers.
  constexpr int round_trip_count = 4;
  constexpr Duration max_network_delay = 1s;
  const Duration network_delay = std::min(round_trip_count * round_trip, max_network_delay);
  return to_number(covered_slot) + max_catch_up_slot_count + network_delay / step_duration_ >=
         to_number(covered_slot_);
}

std::vector<Slot> StepScheduler::list_stepped_slots(Slot covered_slot) const {
  std::vector<Slot> slots;
  for (Slot slot = covered_slot; slot < covered_slot_;) {
    slot = get_successor(slot);
    const auto interval =
        std::ranges::upper_bound(skipped_intervals_, slot, {}, &std::pair<Slot, Slot>::second);
    if (interval == skipped_intervals_.end() || slot <= interval->first) slots.push_back(slot);
  }
  return slots;
}

void StepScheduler::start_step(Instant now, Duration script_cost) {
  start_time_ = now;
  last_poll_time_ = now;
  previous_max_poll_interval_ = std::exchange(max_poll_interval_, {});
  script_cost_ = script_cost;
  remaining_script_cost_ = script_cost;
}

bool StepScheduler::can_await_next_poll(Instant now) {
  if (!is_step_running()) return false;
  max_poll_interval_ = std::max(max_poll_interval_, now - std::exchange(last_poll_time_, now));
  // The slack above the promised rate absorbs half a slot.
  const Duration overshoot =
      std::max(max_poll_interval_, previous_max_poll_interval_) - step_duration_ / 2;
  return can_delay_step(now + std::max(overshoot, Duration{}));
}

bool StepScheduler::can_delay_step(Instant now) const {
  return now - last_finish_time_ < step_duration_ * max_slot_count_per_step;
}

bool StepScheduler::has_script_work(Instant now) const {
  return remaining_script_cost_ > Duration{} && can_delay_step(now);
}

Duration StepScheduler::take_script_slice() {
  const Duration slice = std::min(remaining_script_cost_, max_script_slice);
  remaining_script_cost_ -= slice;
  return slice;
}

bool StepScheduler::finish_step(Instant now, Slot current_slot, bool is_throttled) {
  const bool is_overloaded = now - start_time_.value_or(now) > step_duration_;
  const bool has_stalled =
      !is_overloaded &&
      to_number(current_slot) > to_number(covered_slot_) + 1 + max_catch_up_slot_count;
  const Slot previous_slot = covered_slot_;
  if (has_stalled) discount_stall(to_number(current_slot) - to_number(covered_slot_));
  covered_slot_ =
      std::max(has_stalled || is_throttled ? current_slot : Slot{}, get_successor(covered_slot_));
  if (is_overloaded && current_slot > covered_slot_) {
    // The current slot stays due, so the next step starts at once, but no older one is owed.
    covered_slot_ = Slot{to_number(current_slot) - 1};
  }
  if (covered_slot_ > get_successor(previous_slot))
    skipped_intervals_.emplace_back(previous_slot, covered_slot_);
  while (!skipped_intervals_.empty() && !can_catch_up(skipped_intervals_.front().second))
    skipped_intervals_.pop_front();
  if (recent_slots_.size() > clock_rate_step_count) recent_slots_.pop_front();
  recent_slots_.push_back(covered_slot_);
  is_shedding_ = remaining_script_cost_ > Duration{};
  remaining_script_cost_ = {};
  start_time_.reset();
  last_finish_time_ = now;
  return has_stalled;
}

// An outage of the log is over when it is measured. It weighs as one step at the lowest rate, so
// that clients are not told a rate near 0 while the partition runs at full rate again.
void StepScheduler::discount_stall(std::uint64_t slot_count) {
  const std::uint64_t excess_count =
      slot_count - std::min<std::uint64_t>(slot_count, max_slot_count_per_step);
  for (Slot& slot : recent_slots_) slot = Slot{to_number(slot) + excess_count};
}

void StepScheduler::record_step_cost(Duration movement_cost) {
  movement_cost += std::exchange(uncounted_early_step_cost_, {});
  movement_cost_ += (movement_cost - movement_cost_) / cost_smoothing_divisor;
}

void StepScheduler::record_early_step_cost(Duration cost) {
  uncounted_early_step_cost_ = cost;
  early_step_cost_ += (std::min(cost, step_duration_) - early_step_cost_) / cost_smoothing_divisor;
}

Duration StepScheduler::get_early_step_lead() const {
  return std::clamp(early_step_cost_ * early_step_stage_count,
                    step_duration_ * min_early_step_lead_percent / 100,
                    step_duration_ * max_early_step_lead_percent / 100);
}

std::uint32_t StepScheduler::get_clock_rate_permille() const {
  constexpr std::uint32_t full_rate = 1000;
  if (recent_slots_.size() < 2) return full_rate;
  const std::uint64_t slot_count =
      to_number(recent_slots_.back()) - to_number(recent_slots_.front());
  return static_cast<std::uint32_t>(full_rate * (recent_slots_.size() - 1) / slot_count);
}

}  // namespace nimbara::simulation
