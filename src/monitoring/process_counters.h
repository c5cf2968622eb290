// The kernel's counters of this process. Their names are:
//
//   user_us, kernel_us     CPU time of all threads
//   cpu_wait_us            time for which threads were runnable, but had no CPU
//   thread:NAME:ID         CPU time of one thread, in microseconds
//   packets_sent, packets_received, packets_retransmitted, bytes_sent    of all TCP sockets
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "core/containers.h"

namespace nimbara {

class ProcessCounters {
 public:
  using Increases = std::map<std::string, std::uint64_t>;

  // Returns the counters that have risen since the previous call. It omits what a thread or a
  // socket has done between that call and its end.
  [[nodiscard]] Increases take_increases();

 private:
  // By the address of a counter's literal name, and the id of its thread or socket.
  using Values = HashMap<std::pair<const char*, std::uint64_t>, std::uint64_t>;

  // Stores `value`, and returns its difference to that of the previous call of take_increases.
  [[nodiscard]] std::uint64_t update_value(const char* name, std::uint64_t id, std::uint64_t value);
  void read_threads(Increases& increases);
  void read_sockets(Increases& increases);

  Values previous_values_;
  Values values_;
};

}  // namespace nimbara
