// Keeps the levels of a definition in the memory of a node or a gateway.
#pragma once

#include "core/download_catalog.h"
#include "level/loaded_level.h"
#include "level_client/chunk_fetcher.h"

namespace nimbara {

// It fetches only the assets that it lacks, and decodes them on WorkQueue::script_loads. It first
// replaces the geometry of all levels at once. A gateway then loads the models, which may be far
// larger, one by one.
class LevelLoader {
 public:
  using ModelFiles = std::map<std::string, FileContents>;  // By the name "HASH.glb".

  // Only Role::gateway loads models, and only another `role` loads navmeshes.
  LevelLoader(Environment& environment, Role role, ReplicaLister list_replicas)
      : environment_(environment), role_(role), fetcher_(environment, std::move(list_replicas)) {}

  // Replaces an unfinished request, unless `definition` has the same levels.
  void request_levels(const proto::WorldDefinition& definition);
  // Returns whether everything of the latest request is loaded.
  [[nodiscard]] bool is_complete() const { return state_ == State::complete; }
  // The latest geometry that was loaded whole. Before the first, each requested instance has a
  // level without members.
  [[nodiscard]] const level::LevelSet& get_levels() const { return levels_; }
  // Returns whether those levels have the instances and the triangles of the latest request.
  [[nodiscard]] bool has_requested_collision() const;
  // The hashes of the models that those levels have, on a gateway.
  [[nodiscard]] const std::map<InstanceId, std::string>& get_model_hashes() const {
    return model_hashes_;
  }
  // Those of the latest request, without contents until they are loaded.
  [[nodiscard]] ModelFiles list_model_files() const { return assets_.models; }
  // Returns whether a poll has changed any of these results since the last call.
  [[nodiscard]] bool take_change() { return std::exchange(has_changed_, false); }

  [[nodiscard]] ChunkFetcher& get_fetcher() { return fetcher_; }
  [[nodiscard]] Instant poll();

 private:
  enum class State : std::uint8_t { unrequested, fetching, decoding, complete, failed };
  struct DecodedAssets {
    // By the hashes of the collision triangles and of the navmesh.
    std::map<std::string, level::LoadedLevel> geometries;
    ModelFiles models;
  };
  struct DecodeJob;

  void start_next_job();
  void install_geometry();
  void start_decoding();
  void finish_decoding();

  Environment& environment_;
  Role role_;
  ChunkFetcher fetcher_;
  State state_ = State::unrequested;
  std::vector<proto::Level> requested_levels_;  // Without the assets of the other role.
  std::shared_ptr<DecodeJob> job_;              // While fetching or decoding.
  DecodedAssets assets_;
  DecodedAssets unused_assets_;  // Until the next poll.
  level::LevelSet levels_;
  std::map<InstanceId, std::string> collision_hashes_;  // Those of levels_.
  std::map<InstanceId, std::string> model_hashes_;
  bool has_installed_geometry_ = false;
  bool has_changed_ = false;
};

}  // namespace nimbara
