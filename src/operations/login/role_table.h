// The newest known roles of one provider's users. It is a cache, which an instance fills from the
// provider and from the credentials that browsers present.
#pragma once

#include <mutex>
#include <unordered_map>

#include "operations/login/configuration.h"

namespace nimbara::login {

struct RoleObservation {
  // No value if the user has left the Discord server, or the provider has ended its grant.
  std::optional<RoleNames> roles;
  WallTime time;              // At which the provider was asked.
  std::string refresh_token;  // OpenID Connect only.
};

// A user has lost its admission or a role with claims. Tokens from before `time` ignore that.
struct RoleLoss {
  WallTime time;
  std::string subject;
  bool includes_claims = false;
  auto operator<=>(const RoleLoss&) const = default;
};

// Thread-safe.
class RoleTable {
 public:
  explicit RoleTable(const ProviderSettings& settings) : settings_(settings) {}

  // Keeps the newer of `observation` and the known one, and returns it.
  RoleObservation merge_observation(const std::string& subject, RoleObservation observation,
                                    WallTime now);
  // Every user of the provider has been merged since `start_time`, so no other one has access.
  void finish_complete_list(WallTime start_time, WallTime now);
  void erase_observations_before(WallTime time);
  [[nodiscard]] std::optional<RoleObservation> find_observation(const std::string& subject) const;

  void record_token(const std::string& subject, WallTime expiry_time);
  [[nodiscard]] std::vector<std::string> list_token_holders(WallTime now) const;

  [[nodiscard]] std::vector<RoleLoss> list_losses_before(WallTime time) const;
  void erase_loss(const RoleLoss& loss);

 private:
  struct Entry {
    RoleObservation observation;
    WallTime token_expiry_time;  // Of the latest token that this instance has signed.
  };

  void detect_loss(const std::string& subject, const RoleObservation& former,
                   const std::optional<RoleNames>& roles, WallTime now);

  const ProviderSettings& settings_;
  mutable std::mutex mutex_;
  std::unordered_map<std::string, Entry> entries_;
  std::optional<WallTime> complete_list_time_;
  std::set<RoleLoss> losses_;
};

}  // namespace nimbara::login
