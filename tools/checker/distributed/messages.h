// What a share and a shard send each other, in this order.
#pragma once

#include "tools/checker/driver/measurements.h"

namespace nimbara::bench {

struct RoutedClient {
  ShardId home{};         // The shard whose part audits the client's inputs.
  ClientHistory history;  // Without the view log; for another shard, as in CityOutcome.
};

// From each share to each shard.
struct ShareEvidence {
  static constexpr auto topic = "clients";
  std::uint64_t world_hash = 0;
  Duration client_clock_error{};
  std::vector<RoutedClient> clients;
  std::vector<ObjectId> viewed_ids;  // The objects in its view logs.
};

[[nodiscard]] inline std::uint64_t hash_world(const proto::CreateWorld& world) {
  return std::hash<std::string>()(world.SerializeAsString());
}

// From one shard to each share: the part of the timeline that describes no single object.
struct CityTables {
  static constexpr auto topic = "tables";
  std::size_t shard_replica_count = 0;
  std::vector<SavedBatch> batches;
  std::vector<Round> rounds;
  std::map<SessionId, SavedSession> sessions;
  HashMap<PartitionId, std::vector<BatchNumber>> partition_steps;
  std::vector<std::pair<ObjectId, Tick>> rejected_versions;
  std::vector<SampleQuery> queries;
};

// From each shard to each share: the objects of its scope that the share's views need.
struct ViewedObjects {
  static constexpr auto topic = "objects";
  std::vector<std::string> extracts;  // See object_extract.h.
};

// From every other part to shard 0.
struct PartResult {
  static constexpr auto topic = "result";
  Findings::Totals findings;
  Measurements measurements;
};

}  // namespace nimbara::bench
