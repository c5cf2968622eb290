// Tells the shards' leaders of this gateway's delay, and the directory of its sessions.
#pragma once

#include <map>

#include "gateway/gateway_context.h"

namespace nimbara::gateway {

class LoadReport {
 public:
  void add_session(ShardId shard, std::size_t visible_object_count);
  // Call it a few times per second, after the first definition. Updates `context.recovery`.
  void send_report(GatewayContext& context, bool is_leaving) const;

 private:
  std::map<ShardId, proto::GatewayReport::Load> loads_;
};

}  // namespace nimbara::gateway
