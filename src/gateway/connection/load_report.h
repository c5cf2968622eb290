// The sessions of a worker or a gateway, by district and tile.
#pragma once

#include <map>

#include "gateway/balancing/gateway_advisor.h"

namespace nimbara::gateway {

class LoadReport {
 public:
  void add_session(Location location, std::size_t visible_object_count);
  void add_report(const LoadReport& other);
  void write_loads(proto::GatewayReport& report) const;

 private:
  std::map<ShardId, proto::GatewayReport::Load> loads_;
  std::map<ShardId, std::map<std::uint32_t, std::uint32_t>> tile_session_counts_;
};

}  // namespace nimbara::gateway
