// The files of a world directory.
//
//   world.toml     the settings, and any definitions
//   world/**.toml  more definitions
//   scripts/**.lua
//   tests/**.lua
//   features/NAME/ definitions, scripts and tests/ of one feature
#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace nimbara::world {

inline constexpr std::string_view main_file_name = "world.toml";

// The contents of each file, by its path relative to the world directory.
using SourceFiles = std::map<std::string, std::string>;

[[nodiscard]] bool has_world_files(const std::filesystem::path& directory);
[[nodiscard]] bool is_definition_file(const std::filesystem::path& relative_path);
[[nodiscard]] bool is_script_file(const std::filesystem::path& relative_path);

// Throws InvalidWorld for a file that is missing, unreadable or too large, and IncompleteSave.
[[nodiscard]] SourceFiles read_source_files(const std::filesystem::path& directory);
// Like read_source_files, for the Lua tests, which are no part of the definition.
[[nodiscard]] SourceFiles read_test_files(const std::filesystem::path& directory);

// Returns a text that changes when a file is added, removed or saved.
[[nodiscard]] std::string get_source_fingerprint(const std::filesystem::path& directory);

// The files of `nimbara init`, including those for editors and git.
[[nodiscard]] SourceFiles get_starter_files();
// Throws std::system_error if a file exists.
void write_source_files(const std::filesystem::path& directory, const SourceFiles& files);

}  // namespace nimbara::world
