// Decides whether a part of the leader's message counts as contact with it.
#pragma once

#include <map>

#include "core/backoff.h"
#include "raft/context.h"

namespace nimbara::raft {

// A leader whose message takes longer than the election timeout is replaced. Its successors' links
// may be as slow, so their partial messages then count as contact, unless they have proved faster.
// That ends after a backoff, since another voter may have fast links.
class SlowLinkDetector {
 public:
  explicit SlowLinkDetector(const Context& context) : context_(context) {}

  // In both, `is_from_leader` refers to the current term, and byte_count is the received size.
  void handle_partial_message(const std::string& address, std::size_t byte_count,
                              bool is_from_leader);
  void handle_message(const std::string& address, std::size_t byte_count, bool is_from_leader);
  void handle_connection_lost(const std::string& address) { partial_messages_.erase(address); }

  // Call it after handle_partial_message with `is_from_leader`.
  [[nodiscard]] bool is_partial_message_contact(const std::string& address) const;

 private:
  // The complete messages of one leader within min_silence_timeout.
  struct Throughput {
    Term term{};
    Duration window_start_time{};
    std::size_t byte_count = 0;
    std::size_t peak_byte_count = 0;
  };

  struct PartialMessage {
    Term term{};                // In which it began.
    bool is_tolerated = false;  // It began during a hold of backoff_, and may outlast that.
  };

  void detect_slow_message(const std::string& address, std::size_t byte_count);

  const Context& context_;
  std::map<std::string, PartialMessage> partial_messages_;  // By the address of its term's leader.
  Backoff backoff_{10s, 10min, 1min};
  Term slow_term_{};                 // The latest that a message has outlasted.
  Duration hold_{};                  // For slow_term_, from the end of that message.
  std::size_t slow_byte_count_ = 0;  // The size of the largest message that has outlasted its term.
  Throughput throughput_;
};

}  // namespace nimbara::raft
