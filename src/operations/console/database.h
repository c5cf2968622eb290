// The files of a console directory, which only its owner can read.
//
//   console.sqlite   a copy of the log's table of members and operations; see table_format.h
//   local.json       {url, token} of the running console, for the CLI on its machine
#pragma once

#include <array>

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

// The tables that the log keeps, by ascending prefix.
struct ReplicatedTable {
  // Returns the SQL for the log's key of `row`, which is this table's name, NEW or OLD.
  [[nodiscard]] std::string make_key_expression(std::string_view row) const;

  char prefix;
  std::string_view name;
  std::string_view key_column;
};
inline constexpr std::array<ReplicatedTable, 5> replicated_tables{{{'e', "erasures", "character"},
                                                                   {'m', "members", "name"},
                                                                   {'o', "operations", "id"},
                                                                   {'s', "service", "''"},
                                                                   {'w', "webhooks", "name"}}};

// Creates the directory and the tables if they are missing. Every commit is synced. Throws
// std::runtime_error for another schema version.
[[nodiscard]] history::Database open_database(const std::filesystem::path& directory);

}  // namespace nimbara::console
