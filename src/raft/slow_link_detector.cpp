#include "raft/slow_link_detector.h"

namespace nimbara::raft {
namespace {

constexpr Duration partial_contact_duration = 10min;

}  // namespace

void SlowLinkDetector::handle_partial_message(const std::string& address, std::size_t byte_count,
                                              bool is_from_leader) {
  detect_slow_message(address, byte_count);
  if (is_from_leader) partial_message_terms_[address] = context_.term;
}

// A window starts at the end of a message, so all of its bytes have arrived within it.
void SlowLinkDetector::handle_message(const std::string& address, std::size_t byte_count,
                                      bool is_from_leader) {
  detect_slow_message(address, byte_count);
  partial_message_terms_.erase(address);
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

bool SlowLinkDetector::is_partial_message_contact() const {
  return context_.now < contact_end_time_ &&
         (throughput_.term != context_.term || throughput_.peak_byte_count < slow_byte_count_);
}

// Only input after the term change distinguishes a slow leader from a crashed one.
void SlowLinkDetector::detect_slow_message(const std::string& address, std::size_t byte_count) {
  const auto entry = partial_message_terms_.find(address);
  if (entry == partial_message_terms_.end() || entry->second == context_.term) return;
  if (context_.now >= contact_end_time_) slow_byte_count_ = 0;
  slow_byte_count_ = std::max(slow_byte_count_, byte_count);
  contact_end_time_ = context_.now + partial_contact_duration;
}

}  // namespace nimbara::raft
