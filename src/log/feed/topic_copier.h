// Copies the members of topics for the feed stage, on the apply thread. A poll copies one part, so
// a snapshot of any size delays a step by at most that. The feed must apply each step to every
// unfinished copy, so a copy that has started is finished first, and without a pause. Taking turns
// made each copy slower the more there were (journal/feed-overload.md).
#pragma once

#include <deque>

#include "log/feed/feed_messages.h"
#include "log/feed/reset_pacer.h"

namespace nimbara::shard {

// A part ends with the topic that reaches this number of objects and topics.
inline constexpr std::size_t copy_part_element_count = 2'048;

class TopicCopier {
 public:
  TopicCopier(const Authority& authority, const TopicIndex& index)
      : authority_(authority), index_(index) {}

  // Returns nothing if the topics exceed one part, or must wait for their turn.
  [[nodiscard]] std::optional<TopicContents> copy_small_topics(ConnectionId connection,
                                                               std::vector<Topic> topics);
  void add_request(const CopyRequest& request);
  void cancel_request(ConnectionId connection);
  void handle_receipt(const CopyReceipt& receipt);
  // Returns the next part of the request whose turn it is, if any may proceed.
  [[nodiscard]] std::optional<TopicContents> copy_next_part();

  void advance_slot() { pacer_.advance_slot(); }
  [[nodiscard]] bool is_pacing_resets() const { return pacer_.is_busy(); }

 private:
  struct Job {
    ConnectionId connection{};
    std::vector<Topic> topics;
    // The size of a reset, until pacer_ admits it.
    std::optional<std::size_t> unadmitted_object_count;
    bool has_started = false;
  };

  [[nodiscard]] bool is_window_full() const {
    return unconfirmed_object_count_ >= copy_window_object_count;
  }
  // Takes the part's topics from the end of job.topics.
  [[nodiscard]] TopicContents copy_part(Job& job);

  const Authority& authority_;
  const TopicIndex& index_;
  std::deque<Job> jobs_;  // At most one for each connection.
  ResetPacer pacer_;
  std::size_t unconfirmed_object_count_ = 0;
};

}  // namespace nimbara::shard
