#include "raft/slow_link_detector.h"

namespace nimbara::raft {

void SlowLinkDetector::handle_partial_message(const std::string& address, std::size_t byte_count,
                                              bool is_from_leader) {
  detect_slow_message(address, byte_count);
  if (!is_from_leader) return;
  PartialMessage& message = partial_messages_[address];
  message.term = context_.term;
  message.is_tolerated |= backoff_.is_holding(Instant{context_.now});
}

// A window starts at the end of a message, so all of its bytes have arrived within it.
void SlowLinkDetector::handle_message(const std::string& address, std::size_t byte_count,
                                      bool is_from_leader) {
  detect_slow_message(address, byte_count);
  partial_messages_.erase(address);
  if (!is_from_leader) return;
  if (throughput_.term != context_.term) throughput_ = {context_.term};
  if (context_.now - throughput_.window_start_time > context_.options.min_silence_timeout) {
    throughput_.window_start_time = context_.now;
    throughput_.byte_count = 0;
    return;
  }
  throughput_.byte_count += byte_count;
  throughput_.peak_byte_count = std::max(throughput_.peak_byte_count, throughput_.byte_count);
}

bool SlowLinkDetector::is_partial_message_contact(const std::string& address) const {
  return partial_messages_.at(address).is_tolerated &&
         (throughput_.term != context_.term || throughput_.peak_byte_count < slow_byte_count_);
}

// Only input after the term change distinguishes a slow leader from a crashed one.
void SlowLinkDetector::detect_slow_message(const std::string& address, std::size_t byte_count) {
  const auto entry = partial_messages_.find(address);
  if (entry == partial_messages_.end() || entry->second.term == context_.term) return;
  const Instant now{context_.now};
  if (!backoff_.is_holding(now)) slow_byte_count_ = 0;
  slow_byte_count_ = std::max(slow_byte_count_, byte_count);
  if (entry->second.term > slow_term_) {
    slow_term_ = entry->second.term;
    hold_ = backoff_.get_next_hold(now);
  }
  backoff_.start_hold(now, hold_);
}

}  // namespace nimbara::raft
