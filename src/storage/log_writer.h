// Appends to the segment files. After construction it is used by one thread.
#pragma once

#include "storage/log_scan.h"

namespace nimbara::storage {

// Frames are added to a buffer, and sync makes all of them durable with one write and one
// fdatasync. After an exception the writer is unusable.
class LogWriter {
 public:
  // Starts a new segment after `contents`, so that no frame of a torn tail can become valid.
  LogWriter(FileSystem& file_system, Path directory, std::uint64_t replica_id,
            std::uint64_t segment_byte_count, const LogContents& contents);

  void add_hard_state(std::string_view hard_state);
  void add_reset(LogPosition position);
  // Replaces the entries from position.index on, which is at most the last index + 1.
  void add_entry(LogPosition position, std::uint8_t entry_type, std::string_view payload);
  // `commit_index` is a committed index among the entries added so far.
  void sync(LogIndex commit_index);

 private:
  // Returns the bytes from start_offset to offset_. Throws IoError unless they are valid frames.
  [[nodiscard]] std::string read_valid_frames(std::uint64_t start_offset) const;
  void add_frame(const Frame& frame);
  void grow_file();
  void start_segment();

  FileSystem& file_system_;
  Path directory_;
  std::uint64_t replica_id_;
  std::uint64_t segment_byte_count_;
  std::uint64_t segment_number_;
  std::uint64_t offset_;               // Where buffer_ goes.
  std::uint64_t file_byte_count_ = 0;  // At least.
  LogIndex last_index_;
  std::string hard_state_;
  std::unique_ptr<File> file_;
  std::string buffer_;
};

}  // namespace nimbara::storage
