// A node's estimate of the log leader's world clock.
#pragma once

#include <deque>

#include "core/time.h"

namespace nimbara::simulation {

// World time is a Duration since the creation of the world.
class WorldClock {
 public:
  // Forgets the samples of the previous leader, and adopts a time that has no known round trip.
  void reset(Instant now, Duration world_time);
  // `world_time` answers a request that was sent at `send_time`.
  void add_sample(Instant send_time, Instant now, Duration world_time);

  [[nodiscard]] Duration get_world_time(Instant now) const { return now - origin_; }
  [[nodiscard]] Instant get_instant(Duration world_time) const { return origin_ + world_time; }
  // The lowest recent round trip; 0 before the first sample.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

 private:
  struct Sample {
    Duration round_trip;
    Instant origin;
  };

  std::deque<Sample> samples_;
  Instant origin_;  // The local time at which the world time was 0.
  Duration round_trip_{};
};

}  // namespace nimbara::simulation
