// The files of one replica: identity, segments and checkpoints, with their archive.
#pragma once

#include "storage/checkpoint_format.h"
#include "storage/log_writer.h"

namespace nimbara::storage {

struct Identity {
  std::uint64_t cluster_id = 0;  // 0 until a joining replica has reached its cluster.
  std::uint64_t replica_id = 0;
  bool operator==(const Identity&) const = default;
};

struct StorageOptions {
  Path data_directory;
  // If set, it gets every segment and checkpoint before the data directory drops it.
  Path archive_directory;
  // A segment ends with the first synced write that reaches this size.
  std::uint64_t segment_byte_count = std::uint64_t{16} << 20U;
  // Older segments are trimmed, except those that the older checkpoint generation needs.
  std::uint64_t retained_log_byte_count = std::uint64_t{192} << 20U;
  // The log grows up to this size for a reader that lags; see proto::LogCursor.
  std::uint64_t reader_log_byte_count = std::uint64_t{2} << 30U;
};

struct RecoveredLog {
  std::string checkpoint_bytes;
  LogContents contents;  // Continues from the checkpoint.
  std::unique_ptr<LogWriter> writer;
};

// It has no mutable state, so one thread may write checkpoints and trim while another appends.
// Methods throw IoError, and DamageError for what they read.
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, StorageOptions options);

  // Creates the directory if it is missing.
  [[nodiscard]] std::unique_ptr<DirectoryLock> acquire_lock() const;
  // Returns whether any identity, segment or checkpoint file exists.
  [[nodiscard]] bool has_replica_files() const;
  [[nodiscard]] Identity read_identity() const;
  void write_identity(const Identity& identity) const;
  // Starts the log of a new replica. A checkpoint at index 0 and, last, the identity complete the
  // format.
  [[nodiscard]] std::unique_ptr<LogWriter> create_log(std::uint64_t replica_id) const;
  // Loads the newest intact checkpoint, and checks that the log continues from it.
  [[nodiscard]] RecoveredLog recover_log(std::uint64_t replica_id) const;
  // Moves the replica's files into a new subdirectory, and returns its path.
  [[nodiscard]] Path set_aside() const;

  void write_checkpoint(LogIndex index, std::string_view bytes) const;
  // Encodes it without a copy of its state.
  void write_checkpoint(const CheckpointView& checkpoint) const;
  // Drops all but two checkpoints, and the segments beyond the retained size that precede both.
  // The entries from `reader_index` on stay, within reader_log_byte_count. So do the oldest
  // checkpoint and the entries after it, with `keeps_oldest_checkpoint`.
  void trim(std::uint64_t replica_id, std::optional<LogIndex> reader_index = {},
            bool keeps_oldest_checkpoint = false) const;
  // Unless a spare file exists, writes `byte_count` more bytes of one, so that the next
  // segment overwrites instead of growing.
  void extend_spare_segment(std::uint64_t byte_count) const;

  [[nodiscard]] SegmentReader make_reader(std::uint64_t replica_id) const;
  [[nodiscard]] SegmentReader make_history_reader(std::uint64_t replica_id) const;
  // Returns the data directory, then this replica's part of the archive if there is one.
  [[nodiscard]] std::vector<Path> get_history_directories(std::uint64_t replica_id) const;

 private:
  [[nodiscard]] std::vector<std::uint64_t> list_files(std::string_view extension) const;
  [[nodiscard]] Path make_path(std::uint64_t number, std::string_view extension) const;
  [[nodiscard]] std::string load_newest_checkpoint() const;
  void trim_segments(std::uint64_t replica_id, LogIndex checkpoint_index,
                     std::optional<LogIndex> reader_index) const;
  void archive_file(std::uint64_t replica_id, const Path& path,
                    std::optional<std::uint64_t> byte_count) const;
  void recycle_segment(std::uint64_t number) const;

  FileSystem& file_system_;
  StorageOptions options_;
};

}  // namespace nimbara::storage
