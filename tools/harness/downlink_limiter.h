// The downlink limit, read limit and read pauses of one client's network profile.
#pragma once

#include <map>

#include "tools/bots/workload.h"
#include "tools/harness/tcp_proxy.h"

namespace nimbara::bench {

// All connections of the client share one.
class DownlinkLimiter {
 public:
  // `phase_fraction` in [0, 1) shifts the read pauses.
  DownlinkLimiter(const NetworkProfile& profile, double phase_fraction);

  // Returns the scenario time at which `byte_count` bytes that arrive at `time_s` may be read.
  [[nodiscard]] double reserve_time(double time_s, std::size_t byte_count);

 private:
  const NetworkProfile& profile_;
  double phase_fraction_;
  double seconds_per_byte_ = 0;
  double idle_time_s_ = 0;  // When the earlier chunks have passed.
};

// Routes the player's connections through `proxy` if its profile limits the downlink. Returns
// net::HostOptions::dial_overrides.
[[nodiscard]] std::map<std::string, std::string> add_downlink_routes(
    TcpProxy& proxy, const Workload& workload, std::size_t player_index,
    const std::vector<std::string>& gateway_addresses);

}  // namespace nimbara::bench
