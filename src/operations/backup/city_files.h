// The files that an operator has put into a cluster directory. A backup file has the world files
// and the configuration. Only a bucket has the secrets, because only its objects are encrypted.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "operations/backup/backup_set.h"
#include "operations/backup/watched_thread.h"

namespace nimbara::backup {

// The contents of each file, by its path relative to the cluster directory.
using CityFiles = std::map<std::string, std::string>;

inline constexpr std::uint64_t max_city_file_byte_count = std::uint64_t{2} << 30U;  // In total.

[[nodiscard]] bool is_configuration_file(std::string_view path);
// Returns whether a backup has every visible file below `directory`.
[[nodiscard]] bool is_world_directory(const storage::Path& cluster_directory,
                                      const storage::Path& directory);

// A full file gets all world and configuration files, and an increment those that have changed.
class CityFileExporter {
 public:
  // An empty `cluster_directory` has no files.
  explicit CityFileExporter(storage::Path cluster_directory);

  // Returns why the file lacks any of them, or "". Throws the errors of `writer`.
  [[nodiscard]] std::string export_files(BackupWriter& writer, proto::BackupManifest& manifest);

 private:
  using Fingerprints = std::map<std::string, std::string>;  // By path.
  struct Snapshot {
    Fingerprints fingerprints;
    CityFiles changed_files;
    std::int64_t change_time_us = 0;
    storage::Path omitted_path;  // One of those that are not UTF-8, if any.
  };

  [[nodiscard]] static Snapshot read_snapshot(const storage::Path& root, const Fingerprints& base,
                                              Heartbeat& heartbeat);

  storage::Path root_;
  WatchedThread thread_;
  // What a restore of the last file has, whether or not it skips a full file.
  std::optional<Fingerprints> exported_fingerprints_;
  bool needs_list_ = true;
};

// Returns the files as they were last saved before `point` and `time_us`. Throws as BackupReader.
[[nodiscard]] CityFiles extract_city_files(const std::vector<BackupChain>& chains,
                                           const RestorePoint& point,
                                           std::optional<std::int64_t> time_us);

// Returns the public TLS certificates with their keys, and the files that the configuration names.
// One outside the directory has the path "external/" and its absolute path.
[[nodiscard]] proto::BackupSecrets read_secret_files(const storage::Path& cluster_directory);
// Returns the paths of the latter kind in `configuration`, relative to its directory or absolute.
// Throws std::runtime_error for invalid TOML.
[[nodiscard]] std::set<std::string> list_named_files(std::string_view configuration);

// Returns whether `path` is normalized and stays inside a directory.
[[nodiscard]] bool is_inner_path(const storage::Path& path);

}  // namespace nimbara::backup
