// Decides whether a part of the leader's message counts as contact with it.
#pragma once

#include <map>

#include "raft/context.h"

namespace nimbara::raft {

// A leader whose message takes longer than the election timeout is replaced. Its successors' links
// may be as slow, so their partial messages then count as contact, unless they have proved faster.
class SlowLinkDetector {
 public:
  explicit SlowLinkDetector(const Context& context) : context_(context) {}

  // In both, `is_from_leader` refers to the current term, and byte_count is the received size.
  void handle_partial_message(const std::string& address, std::size_t byte_count,
                              bool is_from_leader);
  void handle_message(const std::string& address, std::size_t byte_count, bool is_from_leader);
  void handle_connection_lost(const std::string& address) { partial_message_terms_.erase(address); }

  [[nodiscard]] bool is_partial_message_contact() const;

 private:
  // The complete messages of one leader within min_silence_timeout.
  struct Throughput {
    Term term{};
    Duration window_start_time{};
    std::size_t byte_count = 0;
    std::size_t peak_byte_count = 0;
  };

  void detect_slow_message(const std::string& address, std::size_t byte_count);

  const Context& context_;
  // The term in which an incomplete message began, by the address of that term's leader.
  std::map<std::string, Term> partial_message_terms_;
  Duration contact_end_time_{};
  std::size_t slow_byte_count_ = 0;  // Of the largest message that has outlasted its term.
  Throughput throughput_;
};

}  // namespace nimbara::raft
