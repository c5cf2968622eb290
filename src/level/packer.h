// Converts a glTF export to the packed format of docs/guides/levels.md.
#pragma once

#include <vector>

#include "level/source_files.h"

namespace nimbara::level {

struct PackedGltf {
  std::string bytes;
  std::vector<std::string> missing_image_paths;  // The materials omit these textures.
};

// Packing is idempotent. Throws std::runtime_error for an invalid document, but leaves the
// validation of accessors, meshes and transforms to derive_geometry.
[[nodiscard]] PackedGltf pack_gltf(LevelSource source);

}  // namespace nimbara::level
