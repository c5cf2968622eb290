// The sizes at which a shard's nodes refuse further growth. docs/reference/limits.md lists them.
#pragma once

#include <cstddef>

namespace nimbara {

struct GrowthLimits {
  // Logins and imports continue above it. At twice this size, the whole city restricts growth.
  std::size_t max_state_byte_count = std::size_t{1'536} << 20U;
  // Limits the size of all pending messages. From half of it on, a sender has only
  // reserved_sender_byte_count.
  std::size_t max_backlog_byte_count = std::size_t{256} << 20U;
  // Limits the size of one sender's pending messages; at least twice reserved_sender_byte_count.
  std::size_t max_sender_byte_count = std::size_t{64} << 20U;
};

}  // namespace nimbara
