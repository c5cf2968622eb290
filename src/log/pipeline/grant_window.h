// The flow control of the grants to one node. Inputs and heartbeat replies share its connection,
// and wait behind every byte that the buffers of the kernels and the network have taken.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <utility>

#include "core/time.h"

namespace nimbara::shard {

// Limits the bytes in transit to what the node has recently received in max_queue_delay plus a
// round trip. The limit at most doubles in a round trip.
class GrantWindow {
 public:
  [[nodiscard]] bool is_full() const { return get_transit_byte_count() >= size_; }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  // Returns whether the latest receipt shows a rate below about 1 MB/s.
  [[nodiscard]] bool is_slow() const { return is_slow_; }

  // Call it before the first of consecutive chunks. The link may have slowed since the last ones.
  void start_grant() {
    if (requests_.empty()) size_ = std::min(size_, initial_size);
  }

  // Returns the chunk's Grant.receipt_number, which is 0 for most small ones.
  [[nodiscard]] std::uint64_t record_chunk(std::size_t byte_count, Instant now) {
    sent_byte_count_ += byte_count;
    const std::uint64_t requested_count =
        requests_.empty() ? received_byte_count_ : requests_.back().receipt_number;
    if (sent_byte_count_ - requested_count < min_size / 2) return 0;
    requests_.push_back({sent_byte_count_, get_transit_byte_count(), now});
    return sent_byte_count_;
  }

  void record_receipt(std::uint64_t receipt_number, Duration round_trip, Instant now) {
    if (requests_.empty() || requests_.front().receipt_number != receipt_number) return;
    const ReceiptRequest request = requests_.front();
    requests_.pop_front();
    const std::size_t confirmed_byte_count =
        receipt_number - std::exchange(received_byte_count_, receipt_number);
    const double factor = to_seconds(max_queue_delay + round_trip) /
                          to_seconds(std::max<Duration>(now - request.send_time, 1ms));
    const auto size =
        static_cast<std::size_t>(factor * static_cast<double>(request.transit_byte_count));
    // A shaped link passes a burst at once, so one receipt may overstate its rate without bound.
    size_ = std::clamp(std::min(size, size_ + confirmed_byte_count), min_size, max_size);
    is_slow_ = size < min_fast_size;
  }

 private:
  struct ReceiptRequest {
    std::uint64_t receipt_number = 0;
    std::size_t transit_byte_count = 0;  // With its chunk.
    Instant send_time;
  };

  static constexpr Duration max_queue_delay = 250ms;
  static constexpr std::size_t min_size = std::size_t{32} << 10U;
  static constexpr std::size_t initial_size = std::size_t{128} << 10U;
  static constexpr std::size_t min_fast_size = std::size_t{256} << 10U;
  static constexpr std::size_t max_size = std::size_t{64} << 20U;

  [[nodiscard]] std::size_t get_transit_byte_count() const {
    return sent_byte_count_ - received_byte_count_;
  }

  std::size_t size_ = initial_size;
  bool is_slow_ = false;
  std::uint64_t sent_byte_count_ = 0;
  std::uint64_t received_byte_count_ = 0;
  std::deque<ReceiptRequest> requests_;
};

}  // namespace nimbara::shard
