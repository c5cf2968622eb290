// Runs the independent parts of one log entry on several threads.
#pragma once

#include <functional>
#include <memory>

namespace nimbara::bench {

// Its threads start at the first call with several tasks.
class TaskPool {
 public:
  TaskPool();
  ~TaskPool();

  // Calls `run_task`, which must not throw, for each index below `task_count`. The calling thread
  // takes tasks too, so on a busy machine it waits only for those that have started.
  void run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& run_task);

 private:
  struct Threads;
  std::unique_ptr<Threads> threads_;
};

}  // namespace nimbara::bench
