// Tells the shards' leaders of this gateway's delay, and the directory of its sessions.
#pragma once

#include <map>

#include "gateway/connection/gateway_context.h"

namespace nimbara::gateway {

class LoadReport {
 public:
  void add_session(Location location, std::size_t visible_object_count);
  void add_thread_delay(Duration delay) { max_thread_delay_ = std::max(max_thread_delay_, delay); }
  void add_report(const LoadReport& other);
  // Only the main thread reports its address and the sessions to the directory.
  // Call it a few times per second, after the first definition. Updates `context.load.recovery`.
  void send_report(GatewayContext& context, bool is_leaving) const;

 private:
  void write_loads(proto::GatewayReport& report) const;

  std::map<ShardId, proto::GatewayReport::Load> loads_;
  std::map<ShardId, std::map<std::uint32_t, std::uint32_t>> tile_session_counts_;
  Duration max_thread_delay_{};
};

}  // namespace nimbara::gateway
