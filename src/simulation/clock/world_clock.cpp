#include "simulation/clock/world_clock.h"

#include <algorithm>

namespace nimbara::simulation {
namespace {

// 3.2 s of heartbeats: short enough that the drift between two clocks stays below a millisecond.
constexpr std::size_t max_sample_count = 64;
constexpr Duration max_drift = 1ms;

}  // namespace

void WorldClock::reset(Instant now, Duration world_time) {
  samples_.clear();
  origin_ = now - world_time;
}

void WorldClock::add_sample(Instant send_time, Instant now, Duration world_time) {
  if (send_time > now) return;
  const Duration round_trip = now - send_time;
  // The leader's clock has jumped forward to another shard's, which outdates the other samples.
  if (world_time > get_world_time(now) + round_trip_ / 2 + max_drift) samples_.clear();
  if (samples_.size() == max_sample_count) samples_.pop_front();
  samples_.push_back({round_trip, send_time + round_trip / 2 - world_time});
  // The error of a sample is at most half of its round trip.
  const Sample& best = *std::ranges::min_element(samples_, {}, &Sample::round_trip);
  origin_ = best.origin;
  round_trip_ = best.round_trip;
}

}  // namespace nimbara::simulation
