// Derives the levels and the client files of a definition, and their chunks, from a world's files.
#pragma once

#include <functional>
#include <span>

#include "world/client_files.h"
#include "world/level_files.h"
#include "world/world.h"

namespace nimbara::world {

class LevelBuilder {
 public:
  // Gets the file of a level before its navmesh is baked, which may take a minute.
  using BakeObserver = std::function<void(const std::string& file)>;

  LevelBuilder(const std::filesystem::path& directory, std::size_t thread_count,
               BakeObserver observe_bake = {})
      : files_(directory),
        client_files_(directory),
        thread_count_(thread_count),
        observe_bake_(std::move(observe_bake)) {}

  // Sets the levels and the client directory of world.definition, and returns their chunks. It
  // bakes no navmesh whose input equals that of the previous call or of a level of
  // `running_definition`; the result lacks the chunks of the latter. Throws InvalidWorld or
  // IncompleteSave.
  [[nodiscard]] assets::ChunkMap add_assets(World& world,
                                            const proto::WorldDefinition& running_definition = {});
  [[nodiscard]] bool take_file_change() {
    const bool has_level_change = files_.take_file_change();
    return client_files_.take_file_change() || has_level_change;
  }

 private:
  struct BakedNavmesh {
    proto::Asset asset;
    assets::ChunkMap chunks;
  };

  [[nodiscard]] BakedNavmesh bake_navmesh(const std::string& file,
                                          std::span<const level::Triangle> triangles) const;

  LevelFiles files_;
  ClientFiles client_files_;
  std::size_t thread_count_;
  BakeObserver observe_bake_;
  std::map<std::string, BakedNavmesh> navmeshes_;  // By Level.navmesh_input_hash.
};

}  // namespace nimbara::world
