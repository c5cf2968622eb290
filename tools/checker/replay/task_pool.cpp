#include "tools/checker/replay/task_pool.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>

namespace nimbara::bench {
namespace {

// The other half of the CPUs dumps, reads and decodes the log.
std::size_t choose_thread_count() {
  constexpr int max_thread_count = 15;
  cpu_set_t cpus{};
  ::sched_getaffinity(0, sizeof cpus, &cpus);
  return std::clamp(CPU_COUNT(&cpus) / 2, 1, max_thread_count);
}

// A thread that wakes late may use it after run_tasks has returned, and then finds no task.
struct Job {
  void run_remaining_tasks() noexcept {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      (*run_task)(index);
      if (++finished_count == task_count) completion.set_value();
    }
  }

  std::size_t task_count = 0;
  const std::function<void(std::size_t)>* run_task = nullptr;
  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> finished_count = 0;
  std::promise<void> completion;
};

}  // namespace

struct TaskPool::Threads {
  std::size_t count = choose_thread_count();
  boost::asio::thread_pool pool{count};
};

TaskPool::TaskPool() = default;

TaskPool::~TaskPool() = default;

void TaskPool::run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& run_task) {
  if (task_count == 0) return;
  if (task_count == 1) return run_task(0);
  if (!threads_) threads_ = std::make_unique<Threads>();
  const auto job = std::make_shared<Job>();
  job->task_count = task_count;
  job->run_task = &run_task;
  const std::future<void> completion = job->completion.get_future();
  for (std::size_t count = std::min(threads_->count, task_count - 1); count > 0; --count) {
    boost::asio::post(threads_->pool, [job] { job->run_remaining_tasks(); });
  }
  job->run_remaining_tasks();
  completion.wait();
}

}  // namespace nimbara::bench
