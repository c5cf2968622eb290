// Chooses the gateways to dial: the advised ones that work, or else the configured ones in turn.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/process.h"
#include "protocol/client.pb.h"

namespace nimbara::sdk {

// `active` is the advertised or dialled address of the active connection, or empty without one.
class GatewayChooser {
 public:
  GatewayChooser(Environment& environment, const std::vector<std::string>& configured_addresses);

  void install_advice(const proto::FromGateway::Advice& advice);
  // A configured address may differ from the advertised one in letter case or a default port.
  [[nodiscard]] std::string get_configured_spelling(const std::string& address) const;
  // For `duration` and up to half as long again, so that clients don't return together.
  void avoid_gateway(const std::string& address, Duration duration);
  void clear_avoidance() { avoidance_end_times_.clear(); }

  // Returns the best advised gateway other than `active` that is not avoided.
  [[nodiscard]] std::optional<std::string> find_advised_gateway(const std::string& active) const;
  // Returns whether the session should move from `active` to `standby`.
  [[nodiscard]] bool is_swap_advised(const std::string& active, const std::string& standby) const;
  [[nodiscard]] bool has_alternative(const std::string& active) const;
  // Requires has_alternative, or an empty `active`. `is_retry` means that the last dial failed.
  [[nodiscard]] std::string choose_address(const std::string& active, bool is_retry);
  // Returns the known gateways in turn, except those in `excluded_addresses`.
  [[nodiscard]] std::optional<std::string> choose_other_address(
      const std::vector<std::string>& excluded_addresses);
  // Returns a random duration below `limit`.
  [[nodiscard]] Duration draw_delay(Duration limit);

 private:
  [[nodiscard]] bool is_avoided(const std::string& address) const;
  [[nodiscard]] std::vector<std::string> collect_addresses() const;

  Environment& environment_;
  const std::vector<std::string>& configured_addresses_;
  std::size_t next_index_;  // In the configured addresses followed by the advised ones.
  std::vector<std::string> advised_addresses_;
  std::map<std::string, Instant> avoidance_end_times_;
};

}  // namespace nimbara::sdk
