// How an administrator's subcommand reaches the log. The functions throw std::runtime_error.
#pragma once

#include "cli/commands.h"

namespace nimbara::cli {

class MissingLeader : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

[[nodiscard]] net::Credentials load_credentials(const AdministratorAccess& cluster);
// --replicas names one shard, whose leader knows the others. Throws MissingLeader.
[[nodiscard]] ShardAddresses find_shard_addresses(const AdministratorAccess& cluster,
                                                  double timeout_s);
[[nodiscard]] std::string describe_missing_leader(const std::vector<std::string>& addresses,
                                                  double timeout_s);

}  // namespace nimbara::cli
