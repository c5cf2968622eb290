// What a gateway tells its clients and the log, so that clients move to the right gateways.
#pragma once

#include "gateway/balancing/delay_monitor.h"
#include "gateway/balancing/gateway_advisor.h"
#include "gateway/balancing/recovery_timer.h"

namespace nimbara::gateway {

struct LoadState {
  LoadState(Environment& environment, const LinkProxy& links, std::string advertised_address)
      : delays(environment, links), advisor(std::move(advertised_address)) {}

  // Returns whether the client of `character` is told now that the gateway is slow. If load is the
  // cause, it tells a few at a time, since all of them would slow the next gateway as much.
  [[nodiscard]] bool is_departure_advised(ShardId shard, ObjectId character) const;
  // Returns whether one heartbeat allows its client to move here on advice or to even out the load.
  [[nodiscard]] bool decide_arrival(ShardId shard, Environment& environment, Instant now) const;

  DelayMonitor delays;
  RecoveryTimer recovery;
  GatewayAdvisor advisor;
  // Counts the sessions of all workers, with those that await their first frame.
  std::uint32_t session_count = 0;
};

}  // namespace nimbara::gateway
