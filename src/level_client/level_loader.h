// Keeps the levels of a definition in the memory of a node or a gateway.
#pragma once

#include "core/level_catalog.h"
#include "level/loaded_level.h"
#include "level_client/chunk_fetcher.h"

namespace nimbara {

// It fetches and decodes only the levels that it lacks, decodes them on WorkQueue::script_loads,
// and then replaces all levels at once.
class LevelLoader {
 public:
  // `role` selects the members of level::LoadedLevel.
  LevelLoader(Environment& environment, Role role, ReplicaLister list_replicas)
      : environment_(environment), role_(role), fetcher_(environment, std::move(list_replicas)) {}

  // Replaces an unfinished request, unless `definition` has the same levels.
  void request_levels(const proto::WorldDefinition& definition);
  // Returns whether get_levels has the levels of the latest request.
  [[nodiscard]] bool is_complete() const { return state_ == State::complete; }
  // Those of the latest completed request. Before the first, each requested instance has a level
  // without members.
  [[nodiscard]] const level::LevelSet& get_levels() const { return levels_; }
  // Returns the models of get_levels, and the requested ones without contents.
  [[nodiscard]] LevelCatalog::Files list_model_files() const;

  [[nodiscard]] ChunkFetcher& get_fetcher() { return fetcher_; }
  [[nodiscard]] Instant poll();

 private:
  enum class State : std::uint8_t { complete, fetching, decoding, failed };
  // By the concatenated hashes of a level's assets. Several instances may share one entry.
  using LevelCache = std::map<std::string, level::LoadedLevel>;
  struct DecodeJob;

  [[nodiscard]] std::vector<proto::Level> list_missing_levels() const;
  void start_decoding();
  void finish_decoding();
  void install_levels(LevelCache new_levels);

  Environment& environment_;
  Role role_;
  ChunkFetcher fetcher_;
  State state_ = State::complete;
  std::vector<proto::Level> requested_levels_;  // Without the assets of the other role.
  std::optional<std::vector<proto::Level>> installed_levels_;
  std::shared_ptr<DecodeJob> job_;  // While decoding.
  LevelCache cache_;
  LevelCache unused_levels_;  // Until the next poll.
  level::LevelSet levels_;
};

}  // namespace nimbara
