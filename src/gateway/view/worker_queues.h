// Distributes the sessions of a round among the workers. A worker takes the same sessions in every
// round, so their state stays in its cache, and those of one view phase, so they share its
// encodings. Once its own queue is empty, it takes from the others.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>
#include <vector>

#include "core/process.h"

namespace nimbara::gateway {

template <typename Session>
class WorkerQueues {
 public:
  explicit WorkerQueues(Environment& environment)
      : environment_(environment), queues_(environment.get_worker_count()) {}

  // The sessions of one `phase` start in the order of these calls.
  void add_session(Session& session, std::uint64_t phase) {
    queues_[phase % queues_.size()].sessions.push_back(&session);
    ++session_count_;
  }

  // Calls `visit` concurrently with each session and a worker's index, and empties the queues.
  template <typename Visitor>
  void drain_queues(Visitor visit) {
    const std::size_t task_count =
        std::min(queues_.size(), 1 + std::exchange(session_count_, 0) / min_sessions_per_worker);
    environment_.run_parallel(task_count, [&](std::size_t /*task*/, std::size_t worker) {
      for (std::size_t offset = 0; offset < queues_.size(); ++offset) {
        Queue& queue = queues_[(worker + offset) % queues_.size()];
        for (std::size_t index = queue.next_index++; index < queue.sessions.size();
             index = queue.next_index++) {
          visit(*queue.sessions[index], worker);
        }
      }
    });
    for (Queue& queue : queues_) {
      queue.sessions.clear();
      queue.next_index = 0;
    }
  }

 private:
  // Fewer take less time than waking a thread.
  static constexpr std::size_t min_sessions_per_worker = 8;

  struct alignas(64) Queue {
    std::vector<Session*> sessions;
    std::atomic<std::size_t> next_index = 0;
  };

  Environment& environment_;
  std::vector<Queue> queues_;
  std::size_t session_count_ = 0;
};

}  // namespace nimbara::gateway
