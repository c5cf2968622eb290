#include "simulation/node/link_loss_meter.h"

#include <algorithm>
#include <utility>

namespace nimbara::simulation {
namespace {

constexpr Duration window_duration = 1'600ms;
constexpr Duration max_delay = 50ms;
// One delay spike can cause this many spurious retransmissions.
constexpr std::int64_t ignored_retransmission_count = 3;

}  // namespace

Duration LinkLossMeter::measure_delay(ConnectionId connection, Instant now) {
  if (std::exchange(connection_, connection) != connection) samples_.clear();
  const auto counts =
      counter_ != nullptr ? counter_->read_segment_counts(connection) : std::nullopt;
  if (!counts) return {};
  samples_.push_back({now, *counts});
  while (now - samples_.front().time > window_duration) samples_.pop_front();
  const SegmentCounts& first = samples_.front().counts;
  const std::int64_t sent_count = counts->sent_count - first.sent_count;
  const std::int64_t loss_count =
      (counts->retransmitted_count - first.retransmitted_count) - ignored_retransmission_count;
  if (loss_count <= 0 || sent_count == 0) return {};
  return std::min(max_delay, Duration{1s} * loss_count / sent_count);
}

}  // namespace nimbara::simulation
