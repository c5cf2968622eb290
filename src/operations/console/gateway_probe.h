// Checks gateways as a client does: with a new standby connection, which gets a heartbeat.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/time.h"
#include "protocol/client.pb.h"

namespace nimbara::console {

// Of the tokens that the console signs for itself. It is also the tolerated offset of a gateway's
// clock, so a probe fails only if the console's login would.
inline constexpr Duration own_token_lifetime = 1h;

struct GatewayStatus {
  std::string address;
  std::optional<proto::FromGateway::Heartbeat> heartbeat;
  std::string error;  // Why there is no heartbeat.
};

// Blocks until every gateway has answered, or for 2 s. It logs nobody in.
[[nodiscard]] std::vector<GatewayStatus> probe_gateways(const std::vector<std::string>& addresses,
                                                        const std::string& token_secret);
// Returns whether `shard` has steadily answered some gateway. Blocks as probe_gateways does.
[[nodiscard]] bool probe_shard(const std::vector<std::string>& addresses,
                               const std::string& token_secret, ShardId shard);

}  // namespace nimbara::console
