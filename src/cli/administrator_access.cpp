#include "cli/administrator_access.h"

#include <fmt/format.h>

#include "operations/launcher/city_status.h"

namespace nimbara::cli {

net::Credentials load_credentials(const AdministratorAccess& cluster) {
  if (cluster.access.credentials_directory.empty()) {
    return ClusterDirectory(cluster.directory).load_credentials(Role::administrator);
  }
  return net::load_credentials(cluster.access.credentials_directory, Role::administrator);
}

std::string describe_missing_leader(const std::vector<std::string>& addresses, double timeout_s) {
  return fmt::format("no log leader answered within {} s at {}", timeout_s,
                     fmt::join(addresses, ", "));
}

ShardAddresses find_shard_addresses(const AdministratorAccess& cluster, double timeout_s) {
  const std::vector<std::string>& addresses = cluster.access.replica_addresses;
  if (addresses.empty()) {
    return ClusterDirectory(cluster.directory).load_deployment().list_shard_addresses();
  }
  auto shards = discover_shards(addresses, load_credentials(cluster), from_seconds(timeout_s));
  if (!shards) throw MissingLeader(describe_missing_leader(addresses, timeout_s));
  return std::move(*shards);
}

}  // namespace nimbara::cli
