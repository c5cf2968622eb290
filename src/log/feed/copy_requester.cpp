#include "log/feed/copy_requester.h"

namespace nimbara::shard {

void CopyRequester::request_topics(Purpose purpose, std::span<const Topic> topics,
                                   std::optional<TopicContents> contents) {
  if (purpose != purpose_) discard_copy();
  purpose_ = purpose;
  if (contents) {
    for (const Topic& topic : contents->topics) std::ignore = copy_.await_topic(topic);
    copy_.add_contents(std::move(*contents));
  }
  CopyRequest request{.connection = connection_,
                      .is_reset = purpose == Purpose::reset,
                      .is_continuation = has_open_request_ || !copy_.is_empty()};
  for (const Topic& topic : topics) {
    if (copy_.await_topic(topic)) request.topics.push_back(topic);
  }
  if (request.topics.empty() && (has_open_request_ || copy_.find_context() != nullptr)) return;
  has_open_request_ = true;
  const std::size_t byte_count = request.topics.size() * sizeof(Topic);
  mailboxes_.send_to_apply(std::move(request), byte_count);
}

// The answer to a cancelled request is as current as any other, so it needs no identifier.
void CopyRequester::handle_contents(TopicContents contents) {
  if (purpose_ == Purpose::none) return;
  if (contents.context) has_open_request_ = false;
  copy_.add_contents(std::move(contents));
}

void CopyRequester::discard_copy() {
  if (std::exchange(purpose_, Purpose::none) == Purpose::none) return;
  if (std::exchange(has_open_request_, false) || copy_.is_awaiting_topics()) {
    mailboxes_.send_to_apply(CopyCancellation{connection_});
  }
  copy_ = {};
}

}  // namespace nimbara::shard
