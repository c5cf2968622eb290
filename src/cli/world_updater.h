// Applies a world's files to its running shards.
#pragma once

#include "operations/launcher/city_status.h"
#include "world/change_planner.h"
#include "world/edit_barrier.h"
#include "world/level_builder.h"

namespace nimbara::cli {

// The log or a node could not take the change in time. Repeating the update is safe.
class LogUnavailable : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

// Returns a builder that announces each bake.
[[nodiscard]] world::LevelBuilder make_level_builder(const std::filesystem::path& directory);

// Shard 0 takes the definition and creates the new placements, which then move to their districts.
// The other shards copy its definition, and its leader completes an interrupted update.
class WorldUpdater {
 public:
  WorldUpdater(const ShardAddresses& addresses, const net::Credentials& credentials)
      : shard_count_(addresses.size()), clients_(addresses, credentials) {}

  // Otherwise save_world refuses an edit with PlannedChange::types_with_added_on_create.
  void allow_skipped_on_create() { allows_skipped_on_create_ = true; }
  // Saves `world` in every shard, and prints what it changes. `timeout` applies to each step.
  // Throws LogUnavailable, the errors of `levels`, or std::runtime_error if the log refuses the
  // change.
  [[nodiscard]] world::EditBarrier save_world(world::World world, world::LevelBuilder& levels,
                                              Duration timeout);
  // Returns when the saved edit is in effect everywhere. After `timeout` it throws LogUnavailable,
  // which names the districts; a further call continues the wait.
  void wait_for_completion(world::EditBarrier& barrier, Duration timeout);

 private:
  // In ascending severity.
  enum class CopyResult : std::uint8_t {
    equal,
    different,        // The shard has another definition with an equal or higher version.
    missing_history,  // The definition lacks a part of the shard's type history.
  };

  // Without `merges_history`, it reads the other shards only if the edit extends a type's history.
  [[nodiscard]] proto::WorldDefinition update_first_shard(const world::World& world,
                                                          bool merges_history, Duration timeout);
  // Returns a unique key of a new object of `steps` that another object has.
  [[nodiscard]] std::optional<std::string> find_taken_key(
      std::span<const world::PlannedChange> steps, Duration timeout);
  [[nodiscard]] CopyResult wait_for_copies(const proto::WorldDefinition& definition,
                                           Duration timeout);
  [[nodiscard]] CopyResult wait_for_copy(proto::WorldDefinition definition, ShardId shard,
                                         Duration timeout);
  void wait_for_version(std::uint64_t version, ShardId shard, Duration timeout);
  [[nodiscard]] std::vector<proto::WorldDefinition> fetch_other_definitions(Duration timeout);
  [[nodiscard]] proto::WorldDefinition fetch_definition(ShardId shard, Duration timeout);
  // Stores those of chunks_ in shard 0 that `definition` names and that the shard lacks.
  void upload_chunks(const proto::WorldDefinition& definition, Duration timeout);
  // Returns false if shard 0's version has moved on.
  [[nodiscard]] bool propose_change(const proto::ChangeDefinition& change, Duration timeout);
  // Throws unless the verdict is an acceptance, a stale definition or a missing chunk.
  proto::Verdict propose_record(proto::Record record, Duration timeout);

  std::size_t shard_count_;
  CityStatusClient clients_;
  bool allows_skipped_on_create_ = false;
  // Both are of the latest save_world.
  assets::ChunkMap chunks_;
  Duration transfer_allowance_{};  // Extends the timeout of each step that copies its levels.
};

}  // namespace nimbara::cli
