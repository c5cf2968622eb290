#include "operations/backup/backup_settings.h"

#include <fmt/core.h>

#include "core/toml_document.h"
#include "net/files.h"
#include "operations/backup/city_files.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/configuration_values.h"
#include "operations/launcher/deployment.h"

namespace nimbara::backup {
namespace {

constexpr std::uint64_t default_max_byte_count = 20'000'000'000;
// A forgotten unit, or "0" for no limit, would remove every chain but the newest.
constexpr std::uint64_t min_size_limit_byte_count = 1'000'000;

bool read_backup_field(const std::filesystem::path& cluster_directory, std::string_view key,
                       const toml::node& value, BackupSettings& settings) {
  ContinuousOptions& options = settings.options;
  if (key == "directory") {
    settings.directory = history::read_string(value);
    if (settings.directory.native().find("://") != std::string::npos) {
      throw std::invalid_argument(
          "expected a path in the local file system; `nimbara backup-bucket` adds a bucket");
    }
    if (is_world_directory(cluster_directory, cluster_directory / settings.directory)) {
      throw std::invalid_argument(
          "expected a path outside the world's directories, whose files the backup copies");
    }
  } else if (key == "interval") {
    options.increment_interval = parse_backup_duration(history::read_string(value));
  } else if (key == "full_interval") {
    options.full_interval = parse_backup_duration(history::read_string(value));
  } else if (key == "keep") {
    options.retention = parse_backup_duration(history::read_string(value));
  } else if (key == "max_size") {
    options.space.max_byte_count = history::read_size(value);
    if (options.space.max_byte_count < min_size_limit_byte_count)
      throw std::invalid_argument(R"(expected a size of at least 1MB with its unit, like "20GB")");
  } else if (key == "min_free_size") {
    options.space.min_free_byte_count = history::read_size(value);
  } else {
    return false;
  }
  return true;
}

}  // namespace

BackupSettings load_backup_settings(const std::filesystem::path& cluster_directory) {
  BackupSettings settings{"backup",
                          {.space = {default_max_byte_count, replica_reserve_byte_count}}};
  const std::filesystem::path file = ClusterDirectory(cluster_directory).get_configuration_file();
  const std::string text = std::filesystem::exists(file) ? net::read_file(file) : "";
  try {
    const toml::table root = parse_toml_document(text);
    if (const toml::node* table = root.get("backup")) {
      history::read_table(*table, "backup", [&](std::string_view key, const toml::node& value) {
        return read_backup_field(cluster_directory, key, value, settings);
      });
    }
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(fmt::format("{}: line {}: {}", file.string(),
                                         error.source().begin.line, error.description()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
  settings.directory = cluster_directory / settings.directory;
  return settings;
}

Duration parse_backup_duration(const std::string& text) {
  const Duration duration = history::parse_duration(text);
  if (duration < 100ms || duration > 24h * 3'650)
    throw std::invalid_argument("expected a duration from 0.1s to 3650d");
  return duration;
}

}  // namespace nimbara::backup
