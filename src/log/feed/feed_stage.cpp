#include "log/feed/feed_stage.h"

namespace nimbara::shard {

template <typename Event>
void FeedStage::handle_event(Event& event) {
  get_feed().handle_event(std::move(event));
}

Instant FeedStage::poll() {
  for (ToFeed& message : mailboxes_.inbox.take_messages()) {
    std::visit([this](auto& event) { handle_event(event); }, message);
  }
  return feed_ ? feed_->poll(environment_.get_time()) : Instant::max();
}

void FeedStage::handle_event(StagePing& /*ping*/) { mailboxes_.answer_ping(environment_); }

void FeedStage::handle_event(StageStop& /*stop*/) {
  get_feed().flush_messages();
  mailboxes_.send_to_apply(StageStopped{});
  feed_.reset();
}

void FeedStage::handle_event(std::unique_ptr<FeedStart>& start) {
  NIMBARA_CHECK(!feed_, "a FeedStart has followed another one without a StageStop");
  feed_.emplace(environment_, mailboxes_, std::move(*start), max_queue_byte_count_);
}

Feed& FeedStage::get_feed() {
  NIMBARA_CHECK(feed_, "a leader's message has reached the feed before a FeedStart");
  return *feed_;
}

}  // namespace nimbara::shard
