// The threads that encrypt and send a burst of players' messages, while the loop's thread encodes
// the next ones (journal/frame-writers.md). Private to src/net.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>
#include <vector>

#include "net/player_stream.h"

namespace nimbara::net {

// The public methods belong to the loop's thread. That thread writes whatever the others leave, so
// a writer without a CPU delays only the link that it has claimed.
class PlayerWriterPool {
 public:
  // With a `thread_count` of 0, write_stream always writes before it returns.
  explicit PlayerWriterPool(std::size_t thread_count) : thread_count_(thread_count) {}
  ~PlayerWriterPool();
  PlayerWriterPool(const PlayerWriterPool&) = delete;
  PlayerWriterPool& operator=(const PlayerWriterPool&) = delete;

  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }
  // Some thread starts stream->write_queue no later than the next finish_burst.
  void write_stream(const std::shared_ptr<PlayerStream>& stream);
  // Call it before the loop's thread waits for events.
  void finish_burst();

 private:
  void run_thread();
  // Writes the oldest stream of queue_, and releases `lock` meanwhile.
  void write_next_stream(std::unique_lock<std::mutex>& lock);

  const std::size_t thread_count_;
  std::size_t burst_write_count_ = 0;  // Since the latest finish_burst.
  std::mutex mutex_;                   // Guards the next four.
  std::deque<std::shared_ptr<PlayerStream>> queue_;
  std::size_t active_thread_count_ = 0;  // Includes the pending wake-ups.
  std::size_t pending_wakeup_count_ = 0;
  bool is_stopping_ = false;
  std::condition_variable wakeup_;
  std::vector<std::jthread> threads_;  // From the first long burst.
};

}  // namespace nimbara::net
