// Packs and validates a glTF export.
#pragma once

#include "level/geometry.h"
#include "level/level.h"
#include "level/source_files.h"

namespace nimbara::level {

struct ImportedLevel {
  Level level;
  LevelGeometry geometry;  // Equals derive_geometry(level.get_bytes()).
};

// Throws std::runtime_error for an invalid source.
[[nodiscard]] ImportedLevel import_level(LevelSource source);

// Reads no buffer or image outside `root_directory`. An error's message starts with `file`.
[[nodiscard]] ImportedLevel import_level_file(const std::filesystem::path& file,
                                              const std::filesystem::path& root_directory);

}  // namespace nimbara::level
