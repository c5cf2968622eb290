// The status of every shard of a city.
#pragma once

#include "operations/launcher/deployment.h"
#include "operations/launcher/status_client.h"

namespace nimbara {

// By shard. An element has no value if that shard's leader did not answer.
using CityStatus = std::vector<std::optional<proto::Status>>;

class CityStatusClient {
 public:
  CityStatusClient(const ShardAddresses& shard_addresses, const net::Credentials& credentials);

  // Queries all shards concurrently. Calls must not overlap.
  [[nodiscard]] CityStatus fetch_statuses(const proto::StatusRequest& request, Duration timeout);

  [[nodiscard]] StatusClient& get_client(ShardId shard) { return *clients_.at(to_number(shard)); }

 private:
  std::vector<std::unique_ptr<StatusClient>> clients_;
};

// Asks the leader of one shard for the replicas of all. Returns no value if it does not answer.
[[nodiscard]] std::optional<ShardAddresses> discover_shards(
    const std::vector<std::string>& replica_addresses, const net::Credentials& credentials,
    Duration timeout);

// In a merged status, the session and partition ids of shard N start at N times this.
inline constexpr std::uint32_t merged_id_stride = 1'000'000;

// Returns the shards that answered as one status, or no value if none did. Counts are summed and
// lists joined. The partitions of a status that has the definition are cut to its district.
[[nodiscard]] std::optional<proto::Status> merge_statuses(CityStatus statuses);

}  // namespace nimbara
