// Private to src/net. Separate because <linux/tcp.h> conflicts with Asio's <netinet/tcp.h>.
#pragma once

#include "core/segment_counter.h"

namespace nimbara::net {

// Empty unless `descriptor` is a TCP socket.
[[nodiscard]] std::optional<SegmentCounts> read_tcp_info(int descriptor);

}  // namespace nimbara::net
