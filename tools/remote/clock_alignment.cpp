#include "tools/remote/clock_alignment.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

namespace nimbara::bench {

LeaderClockOffsets::LeaderClockOffsets(const HarnessRecord& harness, ShardId shard) {
  if (std::ranges::count(harness.leader_samples, shard, &LeaderSample::shard) == 0 ||
      harness.clock_samples.empty()) {
    throw std::runtime_error(
        fmt::format("a history has no sample of the leader's clock in shard {}; expected one from "
                    "`nimbara rehearse bots`",
                    to_number(shard)));
  }
  const std::vector<ClockSample>& clocks = harness.clock_samples;
  for (const LeaderSample& sample : harness.leader_samples) {
    if (sample.shard != shard) continue;
    const Duration round_trip = sample.reply_time - sample.request_time;
    const Instant midpoint = sample.request_time + round_trip / 2;
    const auto next = std::ranges::upper_bound(clocks, midpoint, {}, &ClockSample::time);
    const ClockSample& clock = next == clocks.begin() ? *next : *std::prev(next);
    const Estimate estimate{
        std::chrono::microseconds(sample.leader_wall_time_us - clock.wall_time_us) -
            (midpoint - clock.time),
        round_trip};
    Estimate& best = estimates_.try_emplace(sample.term, estimate).first->second;
    if (round_trip < best.round_trip) best = estimate;
  }
}

Duration LeaderClockOffsets::get_offset(std::uint64_t term) const {
  const auto entry = estimates_.lower_bound(term);
  return (entry == estimates_.end() ? std::prev(entry) : entry)->second.offset;
}

Duration LeaderClockOffsets::get_max_error() const {
  Duration max_error{};
  for (const auto& [term, estimate] : estimates_) {
    max_error = std::max(max_error, estimate.round_trip / 2);
  }
  return max_error;
}

Duration LeaderClockOffsets::get_recorder_offset(const LeaderClockOffsets& other) const {
  for (const auto& [term, estimate] : estimates_) {
    if (other.estimates_.contains(term)) return other.get_offset(term) - estimate.offset;
  }
  throw std::runtime_error("two histories have no leader term in common");
}

DumpStream align_dump(DumpStream dump, LeaderClockOffsets offsets) {
  return [dump = std::move(dump), offsets = std::move(offsets)] {
    std::optional<proto::DumpEntry> entry = dump();
    if (entry && entry->has_record()) {
      proto::Record& record = *entry->mutable_record();
      record.set_wall_time_us(record.wall_time_us() -
                              to_microseconds(offsets.get_offset(entry->term())));
    }
    return entry;
  };
}

void merge_share(History& history, History share) {
  const Duration offset =
      LeaderClockOffsets(history.harness).get_recorder_offset(LeaderClockOffsets(share.harness));
  for (ClockSample& sample : share.harness.clock_samples) {
    sample.wall_time_us += to_microseconds(offset);
  }
  append_remote_clients(history, std::move(share));
}

Instant convert_wall_time(const ClockSample& reference, double unix_time_s) {
  return reference.time +
         (from_seconds(unix_time_s) - std::chrono::microseconds(reference.wall_time_us));
}

}  // namespace nimbara::bench
