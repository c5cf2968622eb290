// Waiting and parallel calls for the threads that check roles.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "core/time.h"

namespace nimbara::login {

// Returns false if a stop was requested.
inline bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

// `visit_element` must not throw.
template <typename Element, typename Visitor>
void visit_in_parallel(const std::vector<Element>& elements, const std::stop_token& stop_token,
                       Visitor visit_element) {
  constexpr std::size_t max_thread_count = 16;
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(elements.size(), max_thread_count)) {
    threads.emplace_back([&] {
      for (std::size_t index = next_index++;
           index < elements.size() && !stop_token.stop_requested(); index = next_index++) {
        visit_element(elements[index]);
      }
    });
  }
}

}  // namespace nimbara::login
