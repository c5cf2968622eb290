// The implementation of Stage: an EventLoop with one host, on its own thread. Private to src/net.
#pragma once

#include <ctime>
#include <future>
#include <thread>

#include "core/stage.h"
#include "net/event_loop.h"
#include "net/host_channel.h"

namespace nimbara::net {

class StageThread final : public Stage {
 public:
  // `process` has been started on a host of `loop`, which this thread no longer uses. If the stage
  // still runs `stop_timeout` after the start of the destructor, the program exits with 1.
  StageThread(std::string name, std::shared_ptr<EventLoop> loop, std::unique_ptr<Process> process,
              std::shared_ptr<HostChannel> parent, std::optional<Duration> stop_timeout);
  ~StageThread() override;

  void request_shutdown() override { loop_->request_shutdown(); }
  [[nodiscard]] bool is_finished() const override { return is_finished_; }
  [[nodiscard]] Duration get_cpu_time() const override;

 private:
  void run_loop();

  std::string name_;
  std::shared_ptr<EventLoop> loop_;
  std::unique_ptr<Process> process_;
  std::shared_ptr<HostChannel> parent_;
  std::optional<Duration> stop_timeout_;
  std::atomic<bool> is_finished_ = false;
  std::promise<void> completion_;
  std::future<void> completion_future_ = completion_.get_future();
  std::optional<clockid_t> cpu_clock_;  // Absent if the thread ended at once.
  std::jthread thread_;
};

}  // namespace nimbara::net
