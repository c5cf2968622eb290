// The tables of the history database. docs/operations/history.md describes them.
#pragma once

#include "operations/history/database/sqlite.h"

namespace nimbara::history {

inline constexpr int schema_version = 4;

// Returns whether `file` exists and has an older schema version.
[[nodiscard]] bool needs_migration(const std::filesystem::path& file);

// Creates the tables in a new file, and migrates an older one. Both throw std::runtime_error for a
// newer schema version.
[[nodiscard]] Database open_for_writing(const std::filesystem::path& file);
// Starts a read transaction, so that the connection sees one snapshot. Version 1 suffices for
// an object's history, keys, gaps and progress, which are read without the service.
[[nodiscard]] Database open_for_reading(const std::filesystem::path& file);

}  // namespace nimbara::history
