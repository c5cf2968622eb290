// Keeps a gateway from starting with the token secret from before a rotation. The console announces
// the current secret's fingerprint to the leader of shard 0, and a gateway compares its own.
#pragma once

#include <functional>
#include <thread>

#include "operations/launcher/status_client.h"

namespace nimbara {

// Announces the administrator's secret until its destruction.
class TokenSecretAnnouncer {
 public:
  // Both functions run on its thread. `list_addresses` returns the replicas of shard 0.
  TokenSecretAnnouncer(net::Credentials credentials, std::function<std::string()> read_secret,
                       std::function<std::vector<std::string>()> list_addresses);

 private:
  std::jthread thread_;
};

// Throws std::runtime_error if the console announces another secret than that of `credentials`.
// Without a console or a reachable leader it returns, because gateways must not depend on either.
void require_current_token_secret(const std::vector<std::string>& replica_addresses,
                                  const net::Credentials& credentials,
                                  const std::map<std::string, std::string>& dial_overrides);

}  // namespace nimbara
