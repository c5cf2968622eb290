#include "bench/checker/load_samples.h"

namespace nimbara::bench {
namespace {

constexpr Duration steering_period = 5s;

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

// A sample covers the runs that start in one steering_period. Only a run's first step can steer.
void collect_steering_steps(const RunContext& context, ObjectNumber object, SampleSet& samples) {
  const std::vector<SavedBatch>& batches = context.timeline.batches;
  const auto& runs = context.timeline.objects[object].runs;
  auto run = runs.begin();
  Vector3 previous_velocity;
  for (Instant time = context.load.start; time < context.load.end; time += steering_period) {
    const Period period{time, std::min(time + steering_period, context.load.end)};
    Sample sample = make_sample(context, period, 0, object);
    sample.weight = 0;
    for (; run != runs.end() && batches[run->first_batch].time < period.end; ++run) {
      if (!run->has_movement_row) continue;
      const bool steers = std::exchange(previous_velocity, run->velocity) != run->velocity;
      if (run->velocity == Vector3{}) continue;
      if (steers && batches[run->first_batch].time >= period.start) ++sample.value;
      for (BatchNumber batch = run->first_batch; batch <= run->last_batch;
           batch = batches[batch].next_step) {
        if (context.load.contains(batches[batch].time)) ++sample.weight;
      }
    }
    if (sample.weight == 0) continue;
    sample.is_steady = !context.overlaps_fault_window(period);
    samples.add_sample(Series::steering_steps, sample);
  }
}

}  // namespace

void collect_load_samples(const RunContext& context, SampleSet& samples) {
  for (const ClientFacts& client : context.clients)
    collect_generator_lags(context, client, samples);
  for (ObjectNumber object = 0; object < context.timeline.objects.size(); ++object) {
    collect_steering_steps(context, object, samples);
  }
}

}  // namespace nimbara::bench
