// Applies a world's files to its running shards.
#pragma once

#include "launcher/city_status.h"
#include "world/change_planner.h"

namespace nimbara::cli {

// The log could not take the change in time. Repeating the update is safe.
class LogUnavailable : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

// Shard 0 takes the definition and creates the new placements, which then move to their districts.
// The other shards copy its definition, so any later update completes an interrupted one.
class WorldUpdater {
 public:
  WorldUpdater(const ShardAddresses& addresses, const net::Credentials& credentials)
      : shard_count_(addresses.size()), clients_(addresses, credentials) {}

  // Prints what it changes. `timeout` applies to each step. Throws LogUnavailable, or
  // std::runtime_error if the log refuses the change.
  void update_world(const world::World& world, Duration timeout);

 private:
  [[nodiscard]] proto::WorldDefinition update_first_shard(const world::World& world,
                                                          Duration timeout);
  // Both return false if a shard has another definition with an equal or higher version.
  [[nodiscard]] bool update_other_shards(const proto::WorldDefinition& definition,
                                         Duration timeout);
  [[nodiscard]] bool copy_definition(proto::WorldDefinition definition, ShardId shard,
                                     Duration timeout);
  [[nodiscard]] proto::WorldDefinition fetch_definition(ShardId shard, Duration timeout);
  // Returns false if the shard's version has moved on.
  [[nodiscard]] bool propose_change(const proto::ChangeDefinition& change, Duration timeout);

  std::size_t shard_count_;
  CityStatusClient clients_;
};

}  // namespace nimbara::cli
