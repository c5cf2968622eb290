// Limits the planned moves of clients between gateways; see journal/gateway-control-loops.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/time.h"
#include "protocol/gateway_directory.pb.h"

namespace nimbara::coordinator {

struct GatewayLoad {
  std::string address;
  Duration delay{};  // The delay of its slowest thread.
  double session_count = 0;
  double misplaced_session_count = 0;  // Those outside its areas.
};

// One slow gateway may lose all of its clients at once. Several mean that the city is short of
// capacity, so that each move slows its destination: they then lose a few clients at a time.
class MovePacer {
 public:
  // Call it at least once per second, with at least one gateway.
  [[nodiscard]] proto::MoveLimits plan_limits(const std::vector<GatewayLoad>& gateways,
                                              Instant now);
  void record_contention(Instant now);
  [[nodiscard]] bool is_contended(Instant now) const { return now < contention_end_time_; }

 private:
  std::map<std::string, Instant> slow_times_;  // When each recently slow gateway last was so.
  Instant contention_start_time_;
  Instant contention_end_time_ = Instant::min();
};

}  // namespace nimbara::coordinator
