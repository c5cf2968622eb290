// Names the gateways that are slower than the others of this shard. Their clients do the moving.
#pragma once

#include <map>

#include "core/process.h"
#include "core/slowness_detector.h"
#include "protocol/gateway_directory.pb.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

class SlowGateways {
 public:
  void record_report(ConnectionId connection, const proto::GatewayReport& report, Instant now);
  // Also drops expired reports, so call it in each poll.
  void compare_gateways(Instant now);
  void describe_slow_machines(proto::Status& status) const;

 private:
  struct Gateway {
    proto::SlowMachine figures;
    Instant report_time;
    SlownessDetector detector{{.margin = 20ms}};
  };

  std::map<ConnectionId, Gateway> gateways_;
  Instant comparison_time_;
};

}  // namespace nimbara::shard
