#include "log/directory/gateway_registry.h"

#include <fmt/core.h>

#include "protocol/codec/addresses.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {

GatewayRegistry::GatewayRegistry(const Authority& authority, PeerTable& peers, Instant now)
    : peers_(peers),
      characters_(authority),
      controller_(
          ShardId{authority.get_metadata().definition->shard()} == directory_shard ? &characters_
                                                                                   : nullptr,
          [&peers](ConnectionId connection, const proto::PlacementDirective& directive) {
            proto::FromReplica message;
            message.set_gateway_directory(directive.SerializeAsString());
            peers.send(connection, message);
          },
          now) {}

void GatewayRegistry::handle_report(ConnectionId connection, const std::string& bytes,
                                    Instant now) {
  proto::PlacementReport report;
  if (!report.ParseFromString(bytes) || report.address().empty() ||
      report.address().size() > max_gateway_address_byte_count) {
    return peers_.refuse(connection,
                         fmt::format("a PlacementReport needs an address of 1 to {} bytes",
                                     max_gateway_address_byte_count));
  }
  controller_.handle_report(connection, std::move(report), now);
}

Instant GatewayRegistry::poll(Instant now) {
  const Instant deadline = controller_.poll(now);
  return std::min(deadline, characters_.poll(now));
}

}  // namespace nimbara::shard
