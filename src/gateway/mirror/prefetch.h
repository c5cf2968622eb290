#pragma once

#include <algorithm>
#include <span>

namespace nimbara::gateway {

// Starts to load the beginning of a contiguous range; the CPU detects the rest of a long one.
// Unless this function is inlined, GCC drops the call.
template <typename Range>
[[gnu::always_inline]] inline void prefetch_range(const Range& range) {
  constexpr std::size_t cache_line_byte_count = 64;
  constexpr std::size_t max_byte_count = 1'024;
  const std::span bytes = std::as_bytes(std::span(range));
  if (bytes.empty()) return;
  for (std::size_t offset = 0; offset < std::min(bytes.size(), max_byte_count);
       offset += cache_line_byte_count) {
    __builtin_prefetch(&bytes[offset]);
  }
  __builtin_prefetch(&bytes.back());
}

}  // namespace nimbara::gateway
