// Lets other threads reach a host's thread for as long as the host runs. Private to src/net.
#pragma once

#include <atomic>
#include <boost/asio/post.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "net/asio_types.h"

namespace nimbara::net {

class HostChannel : public std::enable_shared_from_this<HostChannel> {
 public:
  HostChannel(const Executor& executor, std::function<void()> request_poll)
      : request_poll_(std::move(request_poll)), executor_(executor) {}

  // Calls that precede the same poll share one wake-up.
  void wake_host() {
    if (is_wake_pending_.exchange(true)) return;
    post_function([self = shared_from_this()] {
      self->is_wake_pending_ = false;
      self->request_poll_();
    });
  }
  // Makes the host's EventLoop::run throw `error`.
  void report_failure(std::exception_ptr error) {
    post_function([error = std::move(error)] { std::rethrow_exception(error); });
  }
  // Later calls of the other methods do nothing.
  void close_channel() {
    const std::scoped_lock lock(mutex_);
    executor_.reset();
  }

 private:
  void post_function(std::function<void()> function) {
    const std::scoped_lock lock(mutex_);
    if (executor_) asio::post(*executor_, std::move(function));
  }

  std::function<void()> request_poll_;
  std::atomic<bool> is_wake_pending_ = false;
  std::mutex mutex_;  // Guards executor_.
  std::optional<Executor> executor_;
};

}  // namespace nimbara::net
