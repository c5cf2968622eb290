#include "net/tcp_info.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace nimbara::net {

std::optional<SegmentCounts> read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t byte_count = sizeof info;
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &byte_count) != 0) return std::nullopt;
  return SegmentCounts{info.tcpi_data_segs_out, info.tcpi_total_retrans};
}

}  // namespace nimbara::net
