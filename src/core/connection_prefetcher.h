// Cache prefetching for player links, which only an Environment with real sockets implements. A
// link's state leaves the cache between two messages, and its misses are most of a message's cost.
#pragma once

#include <cstddef>
#include <span>

#include "core/process.h"

namespace nimbara {

// Both methods ignore a connection that is not an established player link.
class ConnectionPrefetcher {
 public:
  virtual ~ConnectionPrefetcher() = default;
  // Starts loading what a send reads.
  virtual void prefetch_connection(ConnectionId connection) = 0;
  // `bytes` are prefetched before each read's system call. They need not stay allocated.
  virtual void set_handler_state(ConnectionId connection, std::span<const std::byte> bytes) = 0;
};

}  // namespace nimbara
