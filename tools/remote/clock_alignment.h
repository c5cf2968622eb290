// Relates the clocks of other machines to the clock of the machine that recorded a history.
#pragma once

#include "tools/checker/evidence/dump_stream.h"
#include "tools/history/history.h"

namespace nimbara::bench {

// The wall clock of a shard's leader minus the recorder's, in each term. A term's estimate comes
// from its status request with the shortest round trip, and assumes that the leader answered at the
// midpoint.
class LeaderClockOffsets {
 public:
  // Throws std::runtime_error if `harness` has no leader sample of `shard`, or no clock sample.
  explicit LeaderClockOffsets(const HarnessRecord& harness, ShardId shard = {});

  // A term without a sample uses the next term that has one, or else the last.
  [[nodiscard]] Duration get_offset(std::uint64_t term) const;
  // Returns the largest possible error of a sampled term's offset: half its round trip.
  [[nodiscard]] Duration get_max_error() const;
  // Returns this recorder's wall clock minus that of `other`. Throws std::runtime_error if they
  // sampled no common term.
  [[nodiscard]] Duration get_recorder_offset(const LeaderClockOffsets& other) const;

 private:
  struct Estimate {
    Duration offset{};
    Duration round_trip{};
  };
  std::map<std::uint64_t, Estimate> estimates_;  // By term.
};

// Returns `dump` with each record's wall time on the recorder's wall clock.
[[nodiscard]] DumpStream align_dump(DumpStream dump, LeaderClockOffsets offsets);

// Moves the clients of `share` into `history`, aligning both clocks through that of shard 0's
// leader.
void merge_share(History& history, History share);

// Converts a reading of the recorder's wall clock to its monotonic clock.
[[nodiscard]] Instant convert_wall_time(const ClockSample& reference, double unix_time_s);

}  // namespace nimbara::bench
