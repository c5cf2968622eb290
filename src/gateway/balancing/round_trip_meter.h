// Measures the round trips of a player's connection from its acknowledgements.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/time.h"

namespace nimbara::gateway {

// A lost packet is detected with the next message, almost a slot later.
inline constexpr Duration min_loss_delay = 40ms;
inline constexpr Duration min_sample_interval = 40ms;
inline constexpr unsigned min_timely_sample_count = 8;

struct RoundTripSample {
  Duration round_trip{};
  Duration excess{};  // Above the connection's recent minimum.
  // None of the previous samples was late. A client with a bad link has few such samples.
  bool follows_timely_samples = false;
};

class RoundTripMeter {
 public:
  // `byte_offset` is the number of bytes that were sent before the message.
  void record_message(std::uint64_t byte_offset, Instant now);
  // For an acknowledgement whose first new message is at `byte_offset`, and which the client has
  // delayed by `delay`. Returns at most one sample per slot.
  [[nodiscard]] std::optional<RoundTripSample> record_acknowledgement(std::uint64_t byte_offset,
                                                                      Duration delay, Instant now);
  // Returns the minimum of the last 4 to 8 s; 0 without a sample.
  [[nodiscard]] Duration get_minimum() const;

 private:
  struct Message {
    std::uint64_t byte_offset = 0;
    Instant send_time;
  };

  std::vector<Message> messages_;                                     // Ascending.
  std::array<Duration, 2> minima_{Duration::max(), Duration::max()};  // Latest period first.
  Instant period_end_time_;
  Instant next_sample_time_;
  std::uint64_t timely_sample_count_ = 0;
};

}  // namespace nimbara::gateway
