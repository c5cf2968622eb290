// The [backup] table of cluster.toml, which configures a city's own continuous backup.
#pragma once

#include <filesystem>

#include "operations/backup/backup.h"

namespace nimbara::backup {

struct BackupSettings {
  std::filesystem::path directory;
  ContinuousOptions options;
};

// Returns the defaults without cluster.toml. Throws std::runtime_error that names the file, the
// line and the cause.
[[nodiscard]] BackupSettings load_backup_settings(const std::filesystem::path& cluster_directory);

// Like history::parse_duration, within the range of the options.
[[nodiscard]] Duration parse_backup_duration(const std::string& text);

}  // namespace nimbara::backup
