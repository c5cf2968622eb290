// What the placement controller knows of one gateway.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/process.h"
#include "core/slowness_detector.h"
#include "protocol/placement.pb.h"

namespace nimbara::placement {

enum class Health : std::uint8_t {
  healthy,
  slow,        // It sheds clients in steps, until its delay is normal.
  evacuating,  // All of its clients leave at once.
};

struct GatewayState {
  ConnectionId connection{};
  Instant report_time;
  proto::PlacementReport report;
  // Moving averages.
  double cpu_share = 0;  // Of the time that is not stolen.
  double stolen_share = 0;
  double served_load = 0;

  // Of slow_gateways.h.
  Health health = Health::healthy;
  SlownessDetector detector{{.margin = 20ms}};
  bool is_starved = false;  // Far more of its CPU time is stolen than of its peers'.
  Duration delay{};         // As reported, or as a starved gateway would have it under load.
  Duration peer_delay{};
  Instant healthy_time;                  // When it last was healthy.
  Instant excess_time = Instant::min();  // When it last was slow with clients that stayed.
  bool has_lost_clients = false;         // Since it was last healthy.
  Duration hold_duration{};
  Instant hold_end_time = Instant::min();  // Until then, it gets no more load after a slow period.

  // Of load_balancer.h.
  double load = 0;  // That of its ranges, or without a table its sessions.
  double target_load = 0;
  double shed_limit = 0;  // While it is slow, its target is at most this.
  Instant shed_time;      // shed_limit does not fall earlier.
  Instant balanced_time;  // When its load was last near the target.
  bool is_unbalanced = false;
  bool refuses_arrivals = false;
  double departure_fraction = 0;

  std::uint64_t table_version = 0;            // That which it has been sent on `connection`.
  std::optional<std::string> sent_directive;  // Serialized without its table.
};

// By advertised address. The name of another gateway is '#' and its connection.
using GatewayStates = std::map<std::string, GatewayState>;

}  // namespace nimbara::placement
