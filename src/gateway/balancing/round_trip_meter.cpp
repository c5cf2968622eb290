#include "gateway/balancing/round_trip_meter.h"

#include <algorithm>

namespace nimbara::gateway {
namespace {

constexpr std::size_t max_message_count = 32;
constexpr Duration minimum_period = 4s;

}  // namespace

void RoundTripMeter::record_message(std::uint64_t byte_offset, Instant now) {
  if (messages_.size() < max_message_count) messages_.push_back({byte_offset, now});
}

std::optional<RoundTripSample> RoundTripMeter::record_acknowledgement(std::uint64_t byte_offset,
                                                                      Duration delay, Instant now) {
  messages_.erase(messages_.begin(),
                  std::ranges::lower_bound(messages_, byte_offset, {}, &Message::byte_offset));
  if (messages_.empty() || messages_.front().byte_offset != byte_offset ||
      now < next_sample_time_) {
    return std::nullopt;
  }
  next_sample_time_ = now + min_sample_interval;
  const Duration round_trip = std::max(now - messages_.front().send_time - delay, Duration{});
  if (now >= period_end_time_) {
    period_end_time_ = now + minimum_period;
    minima_ = {round_trip, minima_[0]};
  }
  minima_[0] = std::min(minima_[0], round_trip);
  const RoundTripSample sample{round_trip, round_trip - get_minimum(),
                               timely_sample_count_ >= min_timely_sample_count};
  timely_sample_count_ = sample.excess < min_loss_delay ? timely_sample_count_ + 1 : 0;
  return sample;
}

Duration RoundTripMeter::get_minimum() const {
  return minima_[0] == Duration::max() ? Duration{} : std::ranges::min(minima_);
}

}  // namespace nimbara::gateway
