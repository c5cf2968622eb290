// Cache prefetching, for state that a thread visits too seldom to keep it in its cache.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace nimbara {

// Starts loading the bytes from `begin` up to and including `last`, so that their cache misses
// overlap. Unless this function is inlined, GCC drops the call.
[[gnu::always_inline]] inline void prefetch_range(const void* begin, const void* last) {
  constexpr std::size_t cache_line_byte_count = 64;
  const auto* bytes = static_cast<const char*>(begin);
  const std::size_t byte_count = static_cast<const char*>(last) - bytes;
  for (std::size_t offset = 0; offset < byte_count; offset += cache_line_byte_count) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(last);
}

// Starts loading an array. The hardware continues a long one by itself.
template <typename Range>
[[gnu::always_inline]] inline void prefetch_range(const Range& range) {
  constexpr std::size_t max_byte_count = 2'048;
  const std::span bytes = std::as_bytes(std::span(range));
  if (!bytes.empty())
    prefetch_range(bytes.data(), &bytes[std::min(bytes.size(), max_byte_count) - 1]);
}

}  // namespace nimbara
