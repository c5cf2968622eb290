// The names of a backup's objects, and what follows from them alone. A backup file is split into
// parts, each of which is one object, so an interrupted upload continues with the missing ones.
//
//   KEY/erasures                                        the erasure list
//   KEY/LOG-RUN/secrets                                 a BackupSecrets message
//   KEY/LOG-RUN/NUMBER-TIME-INDEX-KIND-PART-PART_COUNT  a part of the file NUMBER.backup
//
// KEY identifies the encryption key, LOG the cluster, and RUN one process of `nimbara backup`. So
// no two processes write one name, except for the erasure list.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/time.h"

namespace nimbara::bucket {

inline constexpr std::size_t part_byte_count = std::size_t{4} << 20U;

// Returns a hash that reveals nothing of the key.
[[nodiscard]] std::uint64_t compute_key_id(std::string_view encryption_key);
[[nodiscard]] std::string get_erasure_object_name(std::uint64_t key_id);

struct RunName {
  // Returns "LOG-RUN".
  [[nodiscard]] std::string format_id() const;
  [[nodiscard]] std::string get_secrets_object_name() const;

  std::uint64_t key_id = 0;
  std::uint64_t log_id = 0;  // That of shard 0.
  std::uint64_t run_id = 0;

  auto operator<=>(const RunName&) const = default;
};

enum class FileKind : std::uint8_t { increment, full, full_with_history };

struct FileName {
  [[nodiscard]] bool is_full() const { return kind != FileKind::increment; }
  [[nodiscard]] std::string get_object_name(std::uint32_t part_index) const;

  RunName run;
  std::uint64_t number = 0;
  std::int64_t end_time_us = 0;
  std::uint64_t end_index_sum = 0;  // Over the shards. It identifies a cut within one run.
  FileKind kind = FileKind::increment;
  std::uint32_t part_count = 1;

  auto operator<=>(const FileName&) const = default;
};

// The files of a bucket.
class BucketCatalog {
 public:
  BucketCatalog() = default;
  // Ignores names of another form.
  explicit BucketCatalog(const std::vector<std::string>& object_names);

  void add_part(const FileName& file, std::uint32_t part_index);
  [[nodiscard]] std::optional<std::uint32_t> find_missing_part(const FileName& file) const;
  // Returns whether a complete file of `run` ends at that cut.
  [[nodiscard]] bool has_cut(const RunName& run, std::uint64_t index_sum) const {
    return cuts_.contains({run, index_sum});
  }

  // Returns the complete files of a key, in the order of a backup directory. With `run_id`, those
  // of that run's cluster up to that run. Throws std::runtime_error if there is none or, without
  // `run_id`, if it is ambiguous which run is the newest.
  [[nodiscard]] std::vector<FileName> list_files(std::uint64_t key_id,
                                                 const std::string& run_id = {}) const;
  // Returns the objects of a key that no restore needs within `retention` before `now_us`, in the
  // order of their deletion. They include no object of `kept_files`.
  [[nodiscard]] std::vector<std::string> list_expired_objects(
      std::uint64_t key_id, std::int64_t now_us, Duration retention,
      const std::set<FileName>& kept_files) const;

 private:
  using Run = std::vector<FileName>;  // Its complete files, of which it has at least one.

  // By the time of their last file.
  [[nodiscard]] std::vector<Run> list_runs() const;

  std::map<FileName, std::set<std::uint32_t>> part_indexes_;
  std::set<std::pair<RunName, std::uint64_t>> cuts_;
};

// Returns the index of the first of `files`, a result of list_files, that a restore to `time_us` or
// else to the end needs.
[[nodiscard]] std::size_t find_first_needed_file(const std::vector<FileName>& files,
                                                 std::optional<std::int64_t> time_us);

// Returns the last file of the newest run that has written beside the last run of `files`, a result
// of list_files. Its machine may have other world files and secrets.
[[nodiscard]] std::optional<FileName> find_concurrent_run(const std::vector<FileName>& files);

}  // namespace nimbara::bucket
