#include "net/stage_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "net/cpu_clock.h"

namespace nimbara::net {
namespace {

constexpr std::size_t max_thread_name_byte_count = 15;  // The limit of Linux.

}  // namespace

StageThread::StageThread(std::string name, std::shared_ptr<EventLoop> loop,
                         std::unique_ptr<Process> process, std::shared_ptr<HostChannel> parent,
                         std::optional<Duration> stop_timeout)
    : name_(std::move(name)),
      loop_(std::move(loop)),
      process_(std::move(process)),
      parent_(std::move(parent)),
      stop_timeout_(stop_timeout),
      thread_([this] { run_loop(); }) {
  clockid_t cpu_clock{};
  if (::pthread_getcpuclockid(thread_.native_handle(), &cpu_clock) == 0) cpu_clock_ = cpu_clock;
}

StageThread::~StageThread() {
  loop_->stop();
  if (!stop_timeout_ || completion_future_.wait_for(*stop_timeout_) == std::future_status::ready) {
    return;
  }
  // The thread may use any object, so no destructor may run.
  spdlog::error("exiting without the stage '{}', which has not stopped within {} s", name_,
                to_seconds(*stop_timeout_));
  std::_Exit(EXIT_FAILURE);
}

Duration StageThread::get_cpu_time() const {
  return cpu_clock_ ? read_cpu_time(*cpu_clock_) : Duration{};
}

void StageThread::run_loop() {
  ::pthread_setname_np(::pthread_self(), name_.substr(0, max_thread_name_byte_count).c_str());
  std::exception_ptr failure;
  try {
    loop_->run();
  } catch (...) {
    failure = std::current_exception();
  }
  // After the handler has ended, so that the parent's thread is the exception's only owner.
  if (failure) parent_->report_failure(std::move(failure));
  is_finished_ = true;
  parent_->wake_host();
  completion_.set_value();
}

}  // namespace nimbara::net
