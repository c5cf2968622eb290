#include "net/player_writer_pool.h"

#include <pthread.h>

namespace nimbara::net {
namespace {

// A burst of at most this many writes is not worth a wake-up.
constexpr std::size_t max_direct_write_count = 6;
// A further thread wakes when each active one has a backlog of this many streams.
constexpr std::size_t backlog_per_thread = 12;
// Above it the loop's thread writes too, so that its own delay shows a shortage of CPU time.
constexpr std::size_t max_backlog = 64;

}  // namespace

PlayerWriterPool::~PlayerWriterPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  wakeup_.notify_all();
}

void PlayerWriterPool::write_stream(const std::shared_ptr<PlayerStream>& stream) {
  if (thread_count_ == 0 || ++burst_write_count_ <= max_direct_write_count)
    return stream->write_queue();
  while (threads_.size() < thread_count_) threads_.emplace_back([this] { run_thread(); });
  std::unique_lock lock(mutex_);
  queue_.push_back(stream);
  if (active_thread_count_ < thread_count_ &&
      queue_.size() > active_thread_count_ * backlog_per_thread) {
    ++active_thread_count_;
    ++pending_wakeup_count_;
    lock.unlock();
    wakeup_.notify_one();
  } else if (queue_.size() > max_backlog) {
    write_next_stream(lock);
  }
}

void PlayerWriterPool::finish_burst() {
  if (std::exchange(burst_write_count_, 0) <= max_direct_write_count) return;
  std::unique_lock lock(mutex_);
  while (!queue_.empty()) write_next_stream(lock);
}

void PlayerWriterPool::run_thread() {
  ::pthread_setname_np(::pthread_self(), "writer");
  std::unique_lock lock(mutex_);
  while (true) {
    wakeup_.wait(lock, [this] { return is_stopping_ || pending_wakeup_count_ > 0; });
    if (is_stopping_) return;
    --pending_wakeup_count_;
    while (!queue_.empty()) write_next_stream(lock);
    --active_thread_count_;
  }
}

void PlayerWriterPool::write_next_stream(std::unique_lock<std::mutex>& lock) {
  std::shared_ptr<PlayerStream> stream = std::move(queue_.front());
  queue_.pop_front();
  lock.unlock();
  stream->write_queue();
  stream.reset();
  lock.lock();
}

}  // namespace nimbara::net
