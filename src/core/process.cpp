#include "core/process.h"

#include <numeric>
#include <utility>
#include <vector>

namespace nimbara {

std::size_t Environment::get_worker_count() const { return 3; }

void Environment::run_parallel(std::size_t task_count, const ParallelTask& task) {
  std::vector<std::size_t> task_indexes(task_count);
  std::iota(task_indexes.begin(), task_indexes.end(), std::size_t{0});
  while (!task_indexes.empty()) {
    std::swap(task_indexes[draw_random_number() % task_indexes.size()], task_indexes.back());
    task(task_indexes.back(), draw_random_number() % get_worker_count());
    task_indexes.pop_back();
  }
}

}  // namespace nimbara
