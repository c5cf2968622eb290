// Gives each gateway of a group a target load by its capacity, and moves load towards the targets
// within one budget.
#pragma once

#include <vector>

#include "placement/gateway_state.h"
#include "placement/range_table.h"

namespace nimbara::placement {

inline constexpr Duration balancing_interval = 1s;

// One balancing_interval. Each gateway's `load` must be current.
class LoadBalancer {
 public:
  // `gateways` is not empty. Unless `is_steady`, only a severe imbalance moves load.
  LoadBalancer(std::vector<GatewayState*> gateways, bool is_steady, Instant now);

  void move_ranges(const LoadMap& loads, RangeTable& table) const;
  // For gateways without ranges, whose clients can only move to their own standbys.
  void set_departure_fractions() const;

 private:
  void shed_load(GatewayState& gateway, Instant now) const;
  // Returns the loads above which the gateways would be slow, in the order of gateways_. The
  // reserve is more CPU time, and the gateways that are on hold.
  [[nodiscard]] std::vector<double> estimate_capacities(bool uses_reserve, Instant now) const;
  void set_targets();
  void check_balance(GatewayState& gateway, bool is_steady, Instant now);
  [[nodiscard]] TransferLimits get_limits(std::size_t index) const;

  std::vector<GatewayState*> gateways_;
  std::vector<double> capacities_;
  double total_load_ = 0;
  double budget_ = 0;  // The load that may move.
};

}  // namespace nimbara::placement
