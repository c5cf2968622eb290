// The advertised gateways and their districts. It is soft state of the leader of shard 0.
#pragma once

#include <map>
#include <set>

#include "authority/authority.h"
#include "log/directory/slow_gateways.h"
#include "log/service/peer_table.h"
#include "protocol/gateway_directory.pb.h"

namespace nimbara::shard {

inline constexpr std::size_t max_gateway_count = 4'096;

class GatewayRegistry {
 public:
  GatewayRegistry(const Authority& authority, PeerTable& peers, Instant now);

  // `bytes` is a serialized GatewayReport.
  void handle_report(ConnectionId connection, const std::string& bytes, Instant now);
  [[nodiscard]] Instant poll(Instant now);
  void describe_slow_machines(proto::Status& status) const {
    slow_gateways_.describe_slow_machines(status);
  }

 private:
  struct Gateway {
    ConnectionId connection{};
    Instant report_time;
    proto::GatewayReport report;
    std::set<std::uint32_t> shards;
    bool has_directory = false;
  };

  void assign_districts();
  void send_directory();

  const Authority& authority_;
  PeerTable& peers_;
  std::map<std::string, Gateway> gateways_;  // By address.
  std::string directory_;                    // The latest serialized GatewayDirectory.
  Instant plan_time_;
  SlowGateways slow_gateways_;
};

}  // namespace nimbara::shard
