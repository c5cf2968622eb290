// Chooses the gateways that suit a character, from the directory of shard 0.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "objects/object.h"
#include "protocol/client.pb.h"
#include "protocol/gateway_directory.pb.h"

namespace nimbara::gateway {

// Where a character counts as being.
struct Location {
  ShardId district{};
  std::uint32_t tile = 0;  // A tile of protocol/area_keys.h.
  bool operator==(const Location&) const = default;
};

// What one session has been told.
struct AdviceState {
  std::optional<Location> location;
  std::uint64_t directory_version = 0;
  std::vector<std::string> addresses;
};

class GatewayAdvisor {
 public:
  // With an empty `address` the gateway gets no directory, and gives no advice.
  explicit GatewayAdvisor(std::string address) : address_(std::move(address)) {}

  // `layout` has the districts. Call it before update_advice.
  void set_layout(std::shared_ptr<const proto::WorldDefinition> layout) {
    layout_ = std::move(layout);
  }

  // Adds what the latest directory assigns to this gateway.
  void write_assignment(proto::GatewayReport& report) const;
  // `bytes` is a serialized GatewayDirectory.
  void install_directory(const std::string& bytes);
  [[nodiscard]] std::uint64_t get_directory_version() const { return directory_version_; }
  // Returns the latest entries and limits, as an argument for a worker's install_directory.
  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] const proto::MoveLimits& get_move_limits() const { return move_limits_; }

  // Returns the advice for `character` if it differs from `state`, which it updates.
  [[nodiscard]] std::optional<proto::FromGateway::Advice> update_advice(const Object& character,
                                                                        AdviceState& state) const;

 private:
  struct Area {
    std::string address;
    std::uint64_t start = 0;  // As in GatewayDirectory.
  };

  [[nodiscard]] Location choose_location(const Object& character,
                                         std::optional<Location> current) const;
  [[nodiscard]] std::vector<std::string> rank_gateways(ObjectId character, Location location) const;

  std::shared_ptr<const proto::WorldDefinition> layout_;
  std::string address_;
  std::string directory_;
  std::string entries_;  // directory_ without its limits.
  proto::MoveLimits move_limits_;
  proto::GatewayDirectory::Entry next_gateway_;          // As in GatewayReport.
  std::map<ShardId, std::vector<Area>> district_areas_;  // By ascending start.
  std::uint64_t directory_version_ = 0;                  // 0 before the first directory.
};

}  // namespace nimbara::gateway
