// What a gateway tells its clients and the log, so that clients move to the right gateways.
#pragma once

#include "gateway/balancing/delay_monitor.h"
#include "gateway/balancing/gateway_advisor.h"
#include "gateway/balancing/recovery_timer.h"

namespace nimbara::gateway {

struct LoadState {
  LoadState(Environment& environment, const ShardLinks& links, std::string advertised_address)
      : delays(environment, links), advisor(links, std::move(advertised_address)) {}

  DelayMonitor delays;
  RecoveryTimer recovery;
  GatewayAdvisor advisor;
  // Counts the sessions of all threads, with those that await their first frame.
  std::uint32_t session_count = 0;
};

}  // namespace nimbara::gateway
