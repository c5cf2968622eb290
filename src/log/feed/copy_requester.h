// Obtains from the apply thread the TopicCopy that one subscriber's next snapshot needs.
#pragma once

#include <algorithm>
#include <span>

#include "log/feed/topic_copy.h"

namespace nimbara::shard {

class CopyRequester {
 public:
  enum class Purpose : std::uint8_t { none, topic_change, reset };

  CopyRequester(ConnectionId connection, FeedLink::Mailboxes& mailboxes)
      : connection_(connection), mailboxes_(mailboxes) {}

  // Adds `topics` to the copy, and asks the apply thread for whatever the copy lacks. A copy for
  // another purpose is discarded first. `contents` has some of the topics, if it is present.
  void request_topics(Purpose purpose, std::span<const Topic> topics,
                      std::optional<TopicContents> contents = std::nullopt);
  void handle_contents(TopicContents contents);
  void discard_copy();

  [[nodiscard]] Purpose get_purpose() const { return purpose_; }
  // Returns whether the copy has every requested topic, and a context, at the present index.
  [[nodiscard]] bool is_complete() const {
    return !copy_.is_awaiting_topics() && copy_.find_context() != nullptr;
  }
  [[nodiscard]] bool has_topics(std::span<const Topic> topics) const {
    return std::ranges::all_of(topics, [&](const Topic& topic) { return copy_.has_topic(topic); });
  }
  // It is empty without a purpose.
  [[nodiscard]] TopicCopy& get_copy() { return copy_; }

 private:
  ConnectionId connection_;
  FeedLink::Mailboxes& mailboxes_;
  Purpose purpose_ = Purpose::none;
  TopicCopy copy_;
  bool has_open_request_ = false;  // The last part of its answer has not arrived.
};

}  // namespace nimbara::shard
