// Waits on conditions. The timeout only ends a hung test; no test depends on its value.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <stdexcept>
#include <string_view>
#include <thread>

#include "core/time.h"

namespace nimbara {

inline constexpr Duration wait_timeout = 90s;

[[nodiscard]] inline bool poll_condition(Duration timeout,
                                         const std::function<bool()>& is_satisfied) {
  const Instant deadline = Instant::clock::now() + timeout;
  while (!is_satisfied()) {
    if (Instant::clock::now() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

// Throws std::runtime_error after wait_timeout, which fails the test.
inline void wait_until(std::string_view description, const std::function<bool()>& is_satisfied) {
  if (poll_condition(wait_timeout, is_satisfied)) return;
  throw std::runtime_error(fmt::format("timeout after {} s while waiting until {}",
                                       to_seconds(wait_timeout), description));
}

}  // namespace nimbara
