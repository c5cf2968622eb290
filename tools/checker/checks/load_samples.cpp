#include "tools/checker/checks/load_samples.h"

namespace nimbara::bench {
namespace {

constexpr Duration steering_period = 5s;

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
      add_lag(Series::generator_send_lag, input.scheduled_time,
              input.send_time + input.send_duration - input.scheduled_time);
    }
  };
  add_send_lags(client.history->moves);
  add_send_lags(client.history->actions);
  for (const FrameTiming& frame : client.history->frame_timings) {
    add_lag(Series::generator_stamp_lag, frame.time, frame.stamp_lag);
    add_lag(Series::generator_decode_lag, frame.time, frame.decode_lag);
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
