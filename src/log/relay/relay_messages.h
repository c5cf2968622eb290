// What the apply thread and the input relay tell each other.
#pragma once

#include "core/ids.h"
#include "log/stage/stage_link.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// The relay reads the connection from now on.
struct GatewayTransfer {
  std::unique_ptr<ConnectionTransfer> transfer;
};
// The gateway's PeerHello is accepted, so its inputs may be relayed.
struct GatewayAdmission {
  ConnectionId connection{};
};
// To the relay, it closes the connection. From the relay, the connection has ended.
struct GatewayClosure {
  ConnectionId connection{};
};
// A ToReplica that the relay leaves to the apply thread.
struct GatewayRequest {
  ConnectionId connection{};
  std::string bytes;
};

// The first one after StageStop starts a leadership.
struct StepSchedule {
  Duration step{};
  Duration world_clock_offset{};    // Added to the monotonic clock.
  std::vector<SessionId> sessions;  // Those with a partition.
};
struct OwnerLink {
  SessionId session{};
  std::shared_ptr<SharedConnection> connection;  // Null unless the session is attached.
  Duration round_trip{};
};
// The relay installs the routes, and then relays the inputs.
struct RouteUpdate {
  std::vector<std::pair<ObjectId, SessionId>> routes;  // Session 0 removes a route.
  proto::Inputs inputs;
};

using ToRelay = std::variant<StagePing, StageStop, GatewayTransfer, GatewayAdmission,
                             GatewayClosure, StepSchedule, OwnerLink, RouteUpdate>;
using FromRelay = std::variant<StagePong, StageStopped, GatewayRequest, GatewayClosure>;
using RelayLink = StageLink<ToRelay, FromRelay>;

}  // namespace nimbara::shard
