// The measurements from which every metric is reduced.
#pragma once

#include <array>
#include <deque>

#include "tools/checker/checks/run_context.h"

namespace nimbara::bench {

// Unless a comment says otherwise, `value` is in the unit of the metric of the same name.
enum class Series : std::uint8_t {
  move_latency,
  transaction_latency,
  observer_latency,
  observer_excess_latency,
  stall,
  generator_send_lag,
  generator_stamp_lag,
  generator_decode_lag,
  inputs_over_25ms,  // Of `weight` scheduled inputs, like the next.
  inputs_over_250ms,
  generator_cpu_seconds,  // As cpu_seconds.
  generator_memory,
  steering_steps,  // A sample of `weight` steps.
  login_latency,
  clock_rate,
  view_misses,             // A sample of `weight` required updates.
  classified_view_misses,  // `weight` misses of one get_miss_category.
  view_age,
  downlink,
  state_changes,        // In `weight` seconds.
  log_bytes,            // For `weight` movement rows.
  cpu_seconds,          // In `weight` seconds.
  gateway_cpu_seconds,  // As cpu_seconds, like the next two.
  replica_cpu_seconds,
  simulation_cpu_seconds,
  system_memory,
  gateway_memory,
  replica_memory,
  largest_replica_memory,
  simulation_memory,
  data_directory_size,  // The size of the largest one.
  history_cpu_seconds,  // As cpu_seconds, like backup_cpu_seconds.
  history_memory,
  backup_cpu_seconds,
  backup_memory,
  transactions,  // Value 1 for an unjustified rejection.
  cross_owner_transactions,
  cross_owner_couplings,
  lost_transactions,
  burst_mismatches,
  false_takeovers,
  leader_changes,
  handoffs,
  group_handoffs,
  player_handoffs,  // Value 1 and weight 0 for a handoff; the reverse for one player second.
  scripted_trades,
  received_events,
  district_crossings,
  writing_nodes,
  group_sizes,
  online_players,  // One per player and second.
  moving_objects,  // One per object that moves in the middle of the load.
  count,
};

// The category of a move. That of an action is its proto::Action::TypeCase.
inline constexpr std::uint8_t move_category = 1;

struct Sample {
  float time_s = 0;  // Since the start of the load.
  float duration_s = 0;
  float value = 1;
  float weight = 1;
  ObjectNumber subject = no_object;  // The actor, or the object that was measured.
  ObjectNumber observer = no_object;
  std::uint8_t category = 0;  // The action class, or the GrantCause of a handoff.
  bool is_steady = true;
  bool is_near_handoff = false;
  bool is_cross_owner = false;
};

class SampleSet {
 public:
  void add_sample(Series series, const Sample& sample) {
    series_[to_number(series)].push_back(sample);
  }
  [[nodiscard]] const std::deque<Sample>& get_samples(Series series) const {
    return series_[to_number(series)];
  }
  void append_samples(const SampleSet& other) {
    for (std::size_t index = 0; index < series_.size(); ++index) {
      series_[index].insert(series_[index].end(), other.series_[index].begin(),
                            other.series_[index].end());
    }
  }

 private:
  std::array<std::deque<Sample>, to_number(Series::count)> series_;
};

// Returns a sample that covers `period`.
[[nodiscard]] inline Sample make_sample(const RunContext& context, const Period& period,
                                        double value, ObjectNumber subject = no_object) {
  return {.time_s = static_cast<float>(context.get_run_time_s(period.start)),
          .duration_s = static_cast<float>(to_seconds(period.get_duration())),
          .value = static_cast<float>(value),
          .subject = subject};
}

// Returns the part of a wait in which a fault can explain it. A fault that starts later than this
// does not excuse a wait that was too long already.
[[nodiscard]] inline Period get_excusable_period(Instant start_time, Instant end_time) {
  return {start_time, std::min(end_time, start_time + max_fault_onset_delay)};
}

// Instant::max() as `end_time` is a missing result.
[[nodiscard]] inline double get_latency_ms(Instant start_time, Instant end_time) {
  return end_time == Instant::max() ? std::numeric_limits<double>::infinity()
                                    : to_milliseconds(end_time - start_time);
}

}  // namespace nimbara::bench
