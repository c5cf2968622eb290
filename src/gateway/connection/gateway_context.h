// The state that the connections of one gateway share.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "gateway/balancing/delay_monitor.h"
#include "gateway/balancing/gateway_advisor.h"
#include "gateway/balancing/recovery_timer.h"
#include "gateway/connection/action_quota.h"
#include "gateway/connection/gateway_options.h"
#include "gateway/connection/pending_logouts.h"
#include "gateway/mirror/event_store.h"
#include "gateway/mirror/trail_store.h"
#include "gateway/upstream/shard_links.h"
#include "gateway/view/view_selector.h"

namespace nimbara::gateway {

class PlayerConnection;
class Redundancy;

// The memory that one worker uses for each frame in turn.
struct FrameWorker {
  FrameWorker(const MirroredWorld& world, const ViewPolicy& policy)
      : selector(world, policy, workspace) {}

  ViewWorkspace workspace;
  ViewSelector selector;
  proto::FromGateway message;
};

struct GatewayContext {
  GatewayContext(Environment& process_environment, GatewayOptions gateway_options)
      : environment(process_environment),
        options(std::move(gateway_options)),
        links(environment, options.replica_addresses),
        world(links) {
    while (workers.size() < environment.get_worker_count()) workers.emplace_back(world, policy);
  }

  void send_trail_request(const std::optional<TrailStore::OutgoingRequest>& request) {
    if (request && links.has_shard(request->shard)) {
      links.open_feed(request->shard).link.send(request->message);
    }
  }

  Environment& environment;
  GatewayOptions options;
  ShardLinks links;
  MirroredWorld world;
  EventStore events;
  TrailStore trails;
  RoundScheduler scheduler;
  DelayMonitor delays{environment, links};
  RecoveryTimer recovery;
  ActionQuotaTable action_quotas;
  PendingLogouts logouts{links, world};
  HashMap<std::uint64_t, Redundancy*> redundancy_offers;                     // By key.
  HashMap<std::string, std::vector<PlayerConnection*>> account_connections;  // Not redundant ones.
  GatewayAdvisor advisor{links, options.advertised_address};
  std::optional<proto::WorldDefinition> definition;  // The part that clients receive.
  game::Terrain terrain{proto::WorldDefinition{}};
  std::uint64_t definition_change_count = 0;
  bool is_allowlist_required = false;
  ViewPolicy policy;
  std::uint32_t session_count = 0;  // Includes the sessions that wait for their first frame.
  std::deque<FrameWorker> workers;
};

}  // namespace nimbara::gateway
