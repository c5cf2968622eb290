// The kernel's TCP counters, which only an Environment with real sockets also implements.
#pragma once

#include <optional>

#include "core/process.h"

namespace nimbara {

// The counts of data segments, since the connection's start. Both wrap around.
struct SegmentCounts {
  std::uint32_t sent_count = 0;
  std::uint32_t retransmitted_count = 0;
};

class SegmentCounter {
 public:
  virtual ~SegmentCounter() = default;
  // Empty unless `connection` is established. Costs a system call.
  [[nodiscard]] virtual std::optional<SegmentCounts> read_segment_counts(
      ConnectionId connection) = 0;
};

}  // namespace nimbara
