// The state that the connections of one gateway share.
#pragma once

#include <utility>

#include "gateway/balancing/load_state.h"
#include "gateway/connection/action_quota.h"
#include "gateway/connection/feed_state.h"
#include "gateway/connection/gateway_options.h"
#include "gateway/connection/installed_definition.h"
#include "gateway/connection/level_mirror.h"
#include "gateway/connection/pending_logouts.h"

namespace nimbara::gateway {

class PlayerConnection;
class Redundancy;

struct GatewayContext {
  GatewayContext(Environment& process_environment, GatewayOptions gateway_options)
      : environment(process_environment), options(std::move(gateway_options)) {}

  Environment& environment;
  const GatewayOptions options;
  FeedState feeds{environment, options.replica_addresses};
  InstalledDefinition definition;
  LoadState load{environment, feeds.links, options.advertised_address};
  LevelMirror levels{environment, feeds.links, definition, *options.level_catalog};
  PendingLogouts logouts{feeds.links, feeds.world};
  ActionQuotaTable action_quotas;
  HashMap<std::string, std::vector<PlayerConnection*>> account_connections;  // Not redundant ones.
  HashMap<std::uint64_t, Redundancy*> redundancy_offers;                     // By key.
};

}  // namespace nimbara::gateway
