// Chooses the gateways that suit a character, from the directory of shard 0.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "authority/object.h"
#include "gateway/upstream/shard_links.h"
#include "protocol/gateway_directory.pb.h"

namespace nimbara::gateway {

// What one session has been told.
struct AdviceState {
  std::optional<ShardId> district;
  std::uint64_t directory_version = 0;
  std::vector<std::string> addresses;
};

class GatewayAdvisor {
 public:
  // With an empty `address` the gateway gets no directory, and gives no advice.
  GatewayAdvisor(const ShardLinks& links, std::string address)
      : links_(links), address_(std::move(address)) {}

  // Adds what the latest directory assigns to this gateway.
  void write_assignment(proto::GatewayReport& report) const;
  // `bytes` is a serialized GatewayDirectory.
  void install_directory(const std::string& bytes);

  // Returns the advice for `character` if it differs from `state`, which it updates.
  [[nodiscard]] std::optional<proto::FromGateway::Advice> update_advice(const Object& character,
                                                                        AdviceState& state) const;

 private:
  [[nodiscard]] ShardId choose_district(const Object& character,
                                        std::optional<ShardId> current) const;
  [[nodiscard]] std::vector<std::string> rank_gateways(ObjectId character, ShardId district) const;

  const ShardLinks& links_;
  std::string address_;
  std::map<ShardId, std::vector<std::string>> district_addresses_;
  std::uint64_t directory_version_ = 0;  // 0 before the first directory.
};

}  // namespace nimbara::gateway
