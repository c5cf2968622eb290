// Reads a glTF file and the files that it refers to.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

namespace nimbara::level {

// Returns the bytes of the file at a path relative to the glTF file, or nothing if none exists.
using ResourceReader = std::function<std::optional<std::string>(const std::string& relative_path)>;

struct LevelSource {
  std::string bytes;  // The .glb or .gltf file.
  ResourceReader read_resource;
};

// The result's reader throws std::runtime_error for a file outside `root_directory`, for one that
// is not named as a buffer or an image, and once all files exceed max_level_byte_count.
[[nodiscard]] LevelSource open_level_source(const std::filesystem::path& file,
                                            const std::filesystem::path& root_directory);

// Returns the nearest directory above `file` that has a world.toml, or else the parent of `file`.
[[nodiscard]] std::filesystem::path find_root_directory(const std::filesystem::path& file);

}  // namespace nimbara::level
