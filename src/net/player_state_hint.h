// The addresses of a player link's state. They let its cache misses overlap, which would otherwise
// follow each other along the pointers. Private to src/net.
#pragma once

#include <array>
#include <utility>

#include "core/prefetch.h"

namespace nimbara::net {

// It never reads through the pointers. Each may be null.
struct PlayerStateHint {
  [[gnu::always_inline]] void prefetch_state() const {
    constexpr int object_byte_count = 120;
    // The parts of an SSL object that a record uses, in OpenSSL 3.0. Between them are the buffers
    // and records of 31 further pipelines. With another layout the prefetch only gains less.
    constexpr std::array<std::pair<int, int>, 3> ssl_ranges{
        {{0, 3'400}, {4'750, 4'900}, {7'300, 7'500}}};
    for (const void* object : {stream, tls_session, bio}) {
      if (object != nullptr)
        prefetch_range(object, static_cast<const char*>(object) + object_byte_count);
    }
    if (ssl == nullptr) return;
    const auto* bytes = static_cast<const char*>(ssl);
    for (const auto& [first, last] : ssl_ranges) prefetch_range(bytes + first, bytes + last);
  }

  const void* stream = nullptr;
  const void* tls_session = nullptr;
  const void* bio = nullptr;
  const void* ssl = nullptr;
};

}  // namespace nimbara::net
