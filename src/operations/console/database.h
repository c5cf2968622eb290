// The files of a console directory, which only its owner can read.
//
//   console.sqlite   the staff members and the operations
//   local.json       {url, token} of the running console, for the CLI on its machine
#pragma once

#include "operations/history/database/sqlite.h"

namespace nimbara::console {

[[nodiscard]] inline std::filesystem::path get_console_directory(
    const std::filesystem::path& cluster_directory) {
  return cluster_directory / "console";
}

[[nodiscard]] inline std::filesystem::path get_database_file(
    const std::filesystem::path& directory) {
  return directory / "console.sqlite";
}

[[nodiscard]] inline std::filesystem::path get_local_access_file(
    const std::filesystem::path& directory) {
  return directory / "local.json";
}

// Creates the directory and the tables if they are missing. Every commit is synced. Throws
// std::runtime_error for another schema version.
[[nodiscard]] history::Database open_database(const std::filesystem::path& directory);

}  // namespace nimbara::console
