// The glTF files of a world directory, with their buffers and images.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "assets/asset.h"
#include "level/geometry.h"

namespace nimbara::world {

// What an import derives from one glTF file.
struct LevelAssets {
  proto::Asset model;
  proto::Asset collision;
  assets::ChunkMap chunks;  // The chunks of both.
  std::vector<level::Triangle> triangles;
  level::Bounds collision_bounds;
};

// Keeps the result of each import until one of its files changes.
class LevelFiles {
 public:
  explicit LevelFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Forgets and stops watching every glTF file but `files`.
  void retain_files(const std::set<std::string>& files);
  // `file` is relative to the directory. Throws InvalidWorld or IncompleteSave.
  [[nodiscard]] const LevelAssets& import_file(const std::string& file);
  // Returns whether a file that an import has tried to read has changed since then, and since the
  // last call.
  [[nodiscard]] bool take_file_change();

 private:
  // Each value changes when its file is added, removed or saved.
  using Fingerprints = std::map<std::filesystem::path, std::string>;
  struct Import {
    Fingerprints read_fingerprints;     // From before the reads.
    Fingerprints seen_fingerprints;     // As of take_file_change.
    std::optional<LevelAssets> assets;  // Absent after a failure.
  };

  std::filesystem::path directory_;
  std::map<std::string, Import> imports_;
};

}  // namespace nimbara::world
