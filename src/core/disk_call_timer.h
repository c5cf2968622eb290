// Distinguishes a hung disk from a long job that makes progress.
#pragma once

#include <list>
#include <mutex>

#include "core/time.h"

namespace nimbara {

// Lives for one system call on a file. Thread-safe.
class DiskCallTimer {
 public:
  DiskCallTimer() {
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.mutex);
    entry_ = registry.start_times.insert(registry.start_times.end(), Instant::clock::now());
  }
  ~DiskCallTimer() {
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.mutex);
    registry.start_times.erase(entry_);
  }
  DiskCallTimer(const DiskCallTimer&) = delete;
  DiskCallTimer& operator=(const DiskCallTimer&) = delete;

  // Returns the age of the program's oldest unfinished call, or 0 if it has none.
  [[nodiscard]] static Duration get_oldest_call_age() {
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.mutex);
    return registry.start_times.empty() ? Duration{}
                                        : Instant::clock::now() - registry.start_times.front();
  }

 private:
  struct Registry {
    std::mutex mutex;
    std::list<Instant> start_times;  // Ascending.
  };

  static Registry& get_registry() {
    static Registry registry;
    return registry;
  }

  std::list<Instant>::iterator entry_;
};

}  // namespace nimbara
