// An event loop on its own thread, which the test's thread calls into.
#pragma once

#include <future>
#include <memory>
#include <thread>

#include "net/event_loop.h"

namespace nimbara {

// Ignores every event.
class PassiveProcess : public Process {
 public:
  void handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) override {}
  void handle_message(ConnectionId /*connection*/, std::string_view /*message*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}
  [[nodiscard]] Instant poll() override { return Instant::max(); }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }
};

// Stop a process's host before destroying the process.
class LoopThread {
 public:
  LoopThread() {
    loop_.add_host().start(idle_process_);
    thread_ = std::thread([this] { loop_.run(); });
  }
  ~LoopThread() {
    loop_.stop();
    thread_.join();
  }
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;

  // Runs `function` on the loop's thread, and returns its result.
  template <typename Function>
  auto call_function(Function function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
    auto result = task->get_future();
    loop_.post([task] { (*task)(); });
    return result.get();
  }

  [[nodiscard]] net::Host& add_host(const net::HostOptions& options = {}) {
    return *call_function([&] { return &loop_.add_host(options); });
  }

 private:
  // EventLoop::run returns when its last process stops, and this one never does.
  PassiveProcess idle_process_;
  net::EventLoop loop_;
  std::thread thread_;
};

}  // namespace nimbara
