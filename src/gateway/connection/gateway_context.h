// The state that the connections of one worker share.
#pragma once

#include <utility>

#include "gateway/balancing/load_state.h"
#include "gateway/connection/account_connections.h"
#include "gateway/connection/account_request_sender.h"
#include "gateway/connection/action_quota.h"
#include "gateway/connection/feed_state.h"
#include "gateway/connection/gateway_options.h"
#include "gateway/connection/installed_definition.h"
#include "gateway/connection/pending_logouts.h"

namespace nimbara::gateway {

class Redundancy;

// The limits that hold for a whole gateway. Its workers share them.
struct SharedLimits {
  ActionQuotaTable action_quotas;
  AccountConnections account_connections;  // Not redundant ones.
};

struct GatewayContext {
  GatewayContext(Environment& worker_environment, GatewayOptions gateway_options,
                 SharedLimits& limits, std::size_t index, FeedState::BatchSender send_batch)
      : environment(worker_environment),
        options(std::move(gateway_options)),
        shared_limits(limits),
        worker_index(index),
        feeds(environment, index, std::move(send_batch)) {}

  Environment& environment;
  GatewayOptions options;  // Only token_secret changes.
  SharedLimits& shared_limits;
  const std::size_t worker_index;
  FeedState feeds;
  InstalledDefinition definition;
  LoadState load{environment, feeds.links, options.advertised_address};
  AccountRequestSender accounts{environment, feeds.links, options.worker_count};
  PendingLogouts logouts{environment, feeds.links, feeds.world, definition, accounts};
  HashMap<std::uint64_t, Redundancy*> redundancy_offers;  // By key.
};

}  // namespace nimbara::gateway
