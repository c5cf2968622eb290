// What a worker measures of its gateway's load, and what the placement controllers have decided.
#pragma once

#include "gateway/balancing/delay_monitor.h"
#include "gateway/balancing/gateway_advisor.h"

namespace nimbara::gateway {

struct CellLoad {
  std::uint32_t session_count = 0;
  std::size_t visible_object_count = 0;  // The sum over the sessions' views.
};
using CellLoads = std::map<std::uint64_t, CellLoad>;  // By area cell.

struct LoadState {
  LoadState(Environment& environment, const LinkProxy& links, std::string advertised_address)
      : delays(environment, links), advisor(std::move(advertised_address)) {}

  DelayMonitor delays;
  GatewayAdvisor advisor;
  // Counts the sessions of all workers, with those that await their first frame.
  std::uint32_t session_count = 0;
};

}  // namespace nimbara::gateway
