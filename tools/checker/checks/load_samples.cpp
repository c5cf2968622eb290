#include "tools/checker/checks/load_samples.h"

#include <cmath>

namespace nimbara::bench {
namespace {

constexpr Duration steering_period = 5s;

template <typename Input>
Duration get_send_lag(const Input& input) {
  return input.send_time + std::max(input.send_duration, Duration{}) - input.scheduled_time;
}

// Returns how many moves are missing from the client's schedule during its sessions.
double count_omitted_moves(const RunContext& context, const ClientFacts& client,
                           double move_input_hz) {
  double count = 0;
  const std::deque<MoveInput>& moves = client.history->moves;
  for (const Period& session : client.sessions) {
    Instant time = std::max(session.start, context.load.start);
    const auto skip_until = [&](Instant next_time) {
      count += std::max(0.0, std::round(to_seconds(next_time - time) * move_input_hz) - 1);
      time = next_time;
    };
    const Instant end_time = std::min(session.end, context.load.end);
    for (auto move = std::ranges::lower_bound(moves, time, {}, &MoveInput::scheduled_time);
         move != moves.end() && move->scheduled_time < end_time; ++move) {
      skip_until(move->scheduled_time);
    }
    skip_until(end_time);
  }
  return count;
}

}  // namespace

void collect_generator_lags(const RunContext& context, const ClientFacts& client,
                            SampleSet& samples) {
  const auto add_lag = [&](Series series, Instant time, Duration lag) {
    Sample sample = make_sample(context, {time, time}, to_milliseconds(lag), client.character);
    sample.is_steady = !context.overlaps_fault_window({time, time});
    samples.add_sample(series, sample);
  };
  const auto add_send_lags = [&](const auto& inputs) {
    for (const auto& input : inputs) {
      add_lag(Series::generator_send_lag, input.scheduled_time, get_send_lag(input));
    }
  };
  add_send_lags(client.history->moves);
  add_send_lags(client.history->actions);
  for (const FrameTiming& frame : client.history->frame_timings) {
    add_lag(Series::generator_stamp_lag, frame.time, frame.stamp_lag);
    add_lag(Series::generator_decode_lag, frame.time, frame.decode_lag);
  }
}

void collect_late_inputs(const RunContext& context, const ClientFacts& client, double move_input_hz,
                         SampleSet& samples) {
  const double unsent_count = static_cast<double>(client.history->skipped_action_count) +
                              count_omitted_moves(context, client, move_input_hz);
  for (const auto& [series, limit] : {std::pair<Series, Duration>{Series::inputs_over_25ms, 25ms},
                                      {Series::inputs_over_250ms, 250ms}}) {
    Sample sample = make_sample(context, context.load, unsent_count, client.character);
    sample.weight = sample.value;
    const auto count_inputs = [&, max_lag = limit](const auto& inputs) {
      for (const auto& input : inputs) {
        if (!context.load.contains(input.scheduled_time)) continue;
        ++sample.weight;
        if (input.send_duration == withheld_send_duration || get_send_lag(input) > max_lag)
          ++sample.value;
      }
    };
    count_inputs(client.history->moves);
    count_inputs(client.history->actions);
    samples.add_sample(series, sample);
  }
}

// Each sample covers one steering_period.
void collect_steering_steps(const RunContext& context, ObjectNumber object, SampleSet& samples) {
  const Timeline& timeline = context.timeline;
  VersionCursor version(timeline, object, timeline.find_batch(context.load.start - 1ns));
  Vector3 previous_velocity = version.get_velocity();
  for (Instant time = context.load.start; time < context.load.end; time += steering_period) {
    const Period period{time, std::min(time + steering_period, context.load.end)};
    Sample sample = make_sample(context, period, 0, object);
    sample.weight = 0;
    for (const BatchNumber last_batch = timeline.find_batch(period.end - 1ns);
         version.get_next_batch() <= last_batch;) {
      version.advance();
      if (!version.get_run().has_movement_row) continue;
      const Vector3 velocity = version.get_velocity();
      const bool steers = std::exchange(previous_velocity, velocity) != velocity;
      if (velocity == Vector3{}) continue;
      sample.value += steers ? 1 : 0;
      ++sample.weight;
    }
    if (sample.weight == 0) continue;
    sample.is_steady = !context.overlaps_fault_window(period);
    samples.add_sample(Series::steering_steps, sample);
  }
}

}  // namespace nimbara::bench
