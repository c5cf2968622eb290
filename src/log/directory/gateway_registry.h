// Connects the placement controller of a shard's leader to its gateways and its saved state.
#pragma once

#include "authority/apply/authority.h"
#include "log/directory/character_sampler.h"
#include "log/peers/peer_table.h"
#include "placement/controller.h"

namespace nimbara::shard {

class GatewayRegistry {
 public:
  GatewayRegistry(const Authority& authority, PeerTable& peers, Instant now);

  // `bytes` is a serialized PlacementReport.
  void handle_report(ConnectionId connection, const std::string& bytes, Instant now);
  [[nodiscard]] Instant poll(Instant now);
  void describe_slow_machines(proto::Status& status) const {
    controller_.describe_slow_machines(status);
  }

 private:
  PeerTable& peers_;
  CharacterSampler characters_;
  placement::Controller controller_;
};

}  // namespace nimbara::shard
