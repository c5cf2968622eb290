// When a partition steps: catch-up, time dilation and the shedding of script time.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/ids.h"
#include "core/time.h"

namespace nimbara::simulation {

// A partition runs at most this many steps ahead of the log.
inline constexpr std::uint32_t max_unsaved_step_count = 8;
// A clock rate of 11%, which leaves slack above the promised 10%.
inline constexpr int max_slot_count_per_step = 9;
// A stalled partition makes up for at most this many missed slots.
inline constexpr std::uint64_t max_catch_up_slot_count = 4;
// A group that was in transit for longer than a failover may take has waited for an outage.
inline constexpr Duration max_transit_duration = 5s;
// The distance in slots by which the clocks of two processes may disagree.
inline constexpr std::uint64_t max_clock_skew_slot_count = 2;
// A smoothed cost moves by this fraction of its difference to each new sample.
inline constexpr int cost_smoothing_divisor = 8;

// A step first spends its script time, in slices, and then moves the objects.
class StepScheduler {
 public:
  StepScheduler(Duration step_duration, Slot covered_slot, Instant now);

  // The last slot that was stepped or skipped.
  [[nodiscard]] Slot get_covered_slot() const { return covered_slot_; }
  // Follows a world clock that a new leader has set back, instead of waiting for it.
  void follow_clock(Slot current_slot);
  // For the first groups of a new partition, whose steps end at `covered_slot`. The first step
  // waits for their resent moves, and is that of the current slot if they lack it.
  void prepare_first_step(Instant now, Slot covered_slot);
  // Returns whether a group whose steps end at `covered_slot` makes up for its time in transit.
  [[nodiscard]] bool can_catch_up(Slot covered_slot) const;
  // The same for a group that no route steers, also after a wait for doors. Its later moves are
  // unknown, so the limit is lower. `round_trip` is that to the log.
  [[nodiscard]] bool can_extrapolate_moves(Slot covered_slot, Duration round_trip) const;
  // Returns the covered slots after `covered_slot` that were not skipped. Requires can_catch_up.
  [[nodiscard]] std::vector<Slot> list_stepped_slots(Slot covered_slot) const;
  [[nodiscard]] Instant get_earliest_step_time() const { return earliest_step_time_; }

  [[nodiscard]] bool is_step_running() const { return start_time_.has_value(); }
  void start_step(Instant now, Duration script_cost);
  // Call it at the end of each poll that leaves handlers due. A handler can't be interrupted, so it
  // is false once a poll as long as a recent one would take the clock rate below the floor.
  [[nodiscard]] bool can_await_next_poll(Instant now);
  // False once the script time is spent, or the step can't be delayed.
  [[nodiscard]] bool has_script_work(Instant now) const;
  // Returns the CPU time to spend now.
  [[nodiscard]] Duration take_script_slice();
  // Advances get_covered_slot to the slot of this step, and returns whether slots were skipped
  // because the process or the log stalled. With `is_throttled` no earlier slot stays due.
  bool finish_step(Instant now, Slot current_slot, bool is_throttled = false);
  // Adds the time that the movement and the Lua handlers of the finished step took.
  void record_step_cost(Duration movement_cost);
  // Adds the time of the NPCs' early step, which also counts for the next record_step_cost.
  void record_early_step_cost(Duration cost);
  // Returns how long before its slot the uncoupled NPCs take a step. The log and the gateways are
  // then done with their rows when the players' arrive (journal/early-steps.md).
  [[nodiscard]] Duration get_early_step_lead() const;

  [[nodiscard]] std::uint32_t get_clock_rate_permille() const;
  [[nodiscard]] Duration get_step_cost() const { return movement_cost_ + script_cost_; }
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }

 private:
  // False once a later end of the step would take the clock rate below the floor.
  [[nodiscard]] bool can_delay_step(Instant now) const;
  void discount_stall(std::uint64_t slot_count);

  Duration step_duration_;
  Slot covered_slot_;
  std::deque<Slot> recent_slots_;  // The slots of the latest steps.
  // The skipped slots of the last max_transit_duration, as open intervals.
  std::deque<std::pair<Slot, Slot>> skipped_intervals_;
  std::optional<Instant> start_time_;
  Instant earliest_step_time_;
  Instant last_finish_time_;
  Instant last_poll_time_;
  // The longest time between two polls, in this step and in the previous one.
  Duration max_poll_interval_{};
  Duration previous_max_poll_interval_{};
  Duration script_cost_{};
  Duration remaining_script_cost_{};
  Duration movement_cost_{};              // Smoothed.
  Duration early_step_cost_{};            // Smoothed.
  Duration uncounted_early_step_cost_{};  // Since the latest record_step_cost.
  bool is_shedding_ = false;
};

}  // namespace nimbara::simulation
