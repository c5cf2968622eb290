// One backup file: compressed blocks with chained checksums, then a manifest. Integers are
// little-endian, and protocol/backup.proto defines both messages.
//
// - 8 bytes: "NIMBBACK".
// - For each block: its length N in 4 bytes; the CRC-32C of all blocks' data up to this one in 4
//   bytes; N bytes with a Zstandard frame of a BackupBlock.
// - M bytes: a storage envelope with the magic "NIMBMANI" around a BackupManifest.
// - 4 bytes: M.
//
// The files of a continuous backup are NUMBER.backup, and each full one can be restored by itself.
#pragma once

#include <functional>

#include "core/ids.h"
#include "protocol/backup.pb.h"
#include "storage/file_system.h"

namespace nimbara::backup {

inline constexpr std::string_view backup_extension = ".backup";
inline constexpr std::size_t block_byte_count = std::size_t{1} << 20U;

// Creates an empty file that only its owner may read, or truncates an existing one.
void create_private_file(const storage::Path& path);

// Writes a temporary file, which it removes unless commit succeeds.
class BackupWriter {
 public:
  BackupWriter(storage::FileSystem& file_system, storage::Path temporary_path);
  ~BackupWriter();
  BackupWriter(const BackupWriter&) = delete;
  BackupWriter& operator=(const BackupWriter&) = delete;

  void add_state(ShardId shard, std::string_view state);
  void add_entry(ShardId shard, const std::string& record);
  void add_history(std::string bytes);
  void add_console(std::string bytes);
  void set_console_account(std::string account) { console_account_ = std::move(account); }
  void add_order(proto::BackupBlock::HistoryOrder order);
  void write_block(const proto::BackupBlock& block);
  [[nodiscard]] std::uint64_t get_byte_count() const { return offset_; }
  // Syncs the file and renames it to `path`, in the same directory.
  void commit(proto::BackupManifest manifest, const storage::Path& path);

 private:
  void write_entries();
  void write_bytes(std::string_view bytes);

  storage::FileSystem& file_system_;
  storage::Path temporary_path_;
  std::unique_ptr<storage::File> file_;
  std::uint64_t offset_ = 0;
  std::uint64_t synced_offset_ = 0;
  std::uint32_t checksum_ = 0;
  proto::BackupBlock entries_;
  std::size_t entry_byte_count_ = 0;
  std::string console_account_;  // For the manifest.
};

// It is no std::runtime_error, so no fallback for an unusable file catches it.
class Interruption final : public std::exception {
 public:
  [[nodiscard]] const char* what() const noexcept override {
    return "the restore was interrupted; no file was written";
  }
};

// Called between the steps of a long operation, which it ends with an Interruption. May be empty.
using InterruptionCheck = std::function<void()>;

class DamagedFileError final : public storage::DamageError {
 public:
  DamagedFileError(const std::string& message, storage::Path path)
      : storage::DamageError(message), path_(std::move(path)) {}

  [[nodiscard]] const storage::Path& get_path() const { return path_; }

 private:
  storage::Path path_;
};

// The file does not exist, as after a continuous backup has pruned it.
class RemovedFileError final : public storage::IoError {
 public:
  using storage::IoError::IoError;
};

// Methods throw DamagedFileError, RemovedFileError, and std::runtime_error for another format
// version.
class BackupReader {
 public:
  // Reads only the manifest.
  BackupReader(storage::FileSystem& file_system, storage::Path path,
               InterruptionCheck check_interruption = {});

  [[nodiscard]] const storage::Path& get_path() const { return path_; }
  [[nodiscard]] const proto::BackupManifest& get_manifest() const { return manifest_; }
  // Visits each block after checking its checksum.
  void read_blocks(const std::function<void(const proto::BackupBlock&)>& visit_block) const;
  // Like read_blocks, but stops at the first block that satisfies `predicate`.
  bool has_block(const std::function<bool(const proto::BackupBlock&)>& predicate) const;

 private:
  [[nodiscard]] std::unique_ptr<storage::File> open_file() const;
  [[nodiscard]] std::string read_bytes(storage::File& file, std::uint64_t offset,
                                       std::size_t byte_count) const;
  [[noreturn]] void throw_damage(std::string_view cause) const;

  storage::FileSystem* file_system_;
  storage::Path path_;
  InterruptionCheck check_interruption_;
  proto::BackupManifest manifest_;
  std::uint64_t manifest_offset_ = 0;
};

}  // namespace nimbara::backup
