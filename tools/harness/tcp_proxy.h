// Forwards TCP connections from loopback ports, and delays their data as the caller decides.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "core/time.h"

namespace nimbara::bench {

// One direction of a route. A close passes like a chunk of 0 bytes. The functions run on the
// proxy's thread and may be empty.
struct ProxyDirection {
  std::size_t max_chunk_byte_count = 256U << 10U;
  // Returns the earliest time at which a chunk may pass. Nothing is read until then, nor while
  // is_blocked, so the sender gets back-pressure.
  std::function<Instant(std::size_t byte_count)> reserve_time;
  std::function<bool()> is_blocked;
  // Returns how long a chunk that has passed is in transit. Later chunks are read meanwhile, and
  // keep their order.
  std::function<Duration(std::size_t byte_count)> draw_delay;
};

struct ProxyRoute {
  std::string target_address;
  ProxyDirection to_target;
  ProxyDirection from_target;
  // Gives the connection to the target Ethernet's segment size and a receive buffer of 64 KiB.
  bool has_small_buffer = false;
};

// Thread-safe; it forwards on a thread of its own.
class TcpProxy {
 public:
  TcpProxy();
  ~TcpProxy();

  // Returns the address to dial instead of route.target_address.
  [[nodiscard]] std::string add_route(ProxyRoute route);

 private:
  struct Thread;
  std::unique_ptr<Thread> thread_;
};

}  // namespace nimbara::bench
