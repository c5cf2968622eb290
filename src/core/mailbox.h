// The queue of messages to one stage of core/stage.h, from any number of threads.
#pragma once

#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace nimbara {

// No method blocks for longer than a move of one message. The mailbox drops nothing, because only a
// sender knows what may be dropped: senders check is_full, and so bound the queue.
template <typename Message>
class Mailbox {
 public:
  explicit Mailbox(std::size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Takes the receiver's StageHost::make_waker. Call it before another thread calls wake_receiver.
  void set_waker(std::function<void()> waker) { waker_ = std::move(waker); }

  // `heap_byte_count` estimates the memory that `message` owns. The receiver sees the message in
  // its next poll, which only wake_receiver causes, so that one wake-up can serve many messages.
  void push_message(Message message, std::size_t heap_byte_count = 0) {
    const std::scoped_lock lock(mutex_);
    messages_.push_back(std::move(message));
    byte_count_ += sizeof(Message) + heap_byte_count;
  }
  void wake_receiver() const { waker_(); }
  [[nodiscard]] bool is_full() const {
    const std::scoped_lock lock(mutex_);
    return byte_count_ >= max_byte_count_;
  }

  // Returns all messages, in the order of their push.
  [[nodiscard]] std::vector<Message> take_messages() {
    const std::scoped_lock lock(mutex_);
    byte_count_ = 0;
    return std::exchange(messages_, {});
  }

 private:
  std::size_t max_byte_count_;
  std::function<void()> waker_;
  mutable std::mutex mutex_;  // Guards the following members.
  std::vector<Message> messages_;
  std::size_t byte_count_ = 0;
};

}  // namespace nimbara
