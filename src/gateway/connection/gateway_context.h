// The state that the connections of one gateway thread share.
#pragma once

#include <utility>

#include "gateway/balancing/load_state.h"
#include "gateway/connection/account_connections.h"
#include "gateway/connection/account_request_sender.h"
#include "gateway/connection/action_quota.h"
#include "gateway/connection/feed_state.h"
#include "gateway/connection/gateway_options.h"
#include "gateway/connection/installed_definition.h"
#include "gateway/connection/level_mirror.h"
#include "gateway/connection/pending_logouts.h"

namespace nimbara::gateway {

class Redundancy;

// The limits that hold for a whole gateway. It is the only mutable state that its threads share.
struct SharedLimits {
  // Includes the connections that are between two threads.
  [[nodiscard]] std::size_t count_connections() const { return connection_token.use_count() - 1; }

  ActionQuotaTable action_quotas;
  AccountConnections account_connections;  // Not redundant ones.
  // Each connection holds a copy.
  const std::shared_ptr<const void> connection_token = std::make_shared<char>();
};

struct GatewayContext {
  GatewayContext(Environment& thread_environment, GatewayOptions gateway_options,
                 SharedLimits& limits, std::size_t index)
      : environment(thread_environment),
        options(std::move(gateway_options)),
        shared_limits(limits),
        thread_index(index) {}

  Environment& environment;
  GatewayOptions options;  // Only token_secret changes.
  SharedLimits& shared_limits;
  const std::size_t thread_index;  // The main thread has 0.
  FeedState feeds{environment, options.replica_addresses};
  InstalledDefinition definition;
  LoadState load{environment, feeds.links, options.advertised_address};
  // Null on the further threads, which share the main thread's levels.
  std::unique_ptr<LevelMirror> levels =
      thread_index > 0 ? nullptr
                       : std::make_unique<LevelMirror>(environment, feeds.links, definition,
                                                       *options.download_catalog);
  AccountRequestSender accounts{environment, feeds.links};
  PendingLogouts logouts{environment, feeds.links, feeds.world, accounts};
  HashMap<std::uint64_t, Redundancy*> redundancy_offers;  // By key.
};

}  // namespace nimbara::gateway
