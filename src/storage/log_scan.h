// Reads segment files and resolves replaced entries, without modifying anything.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "storage/segment_format.h"

namespace nimbara::storage {

struct LogPosition {
  LogIndex index{};
  Term term{};
  bool operator==(const LogPosition&) const = default;
};

struct EntryLocation {
  LogPosition position;
  std::uint64_t segment_number = 0;
  std::uint64_t offset = 0;  // The offset of the frame.
  std::uint32_t payload_byte_count = 0;
};

// The state that a sequence of frames leaves.
struct LogContents {
  // Ascending. Those above base_index are consecutive; the others are committed history.
  std::vector<EntryLocation> entries;
  LogIndex base_index{};
  std::optional<Term> base_term;  // Unknown if the entry at base_index was trimmed.
  LogIndex last_index{};
  LogIndex commit_index{};  // A lower bound.
  std::string hard_state;
  std::uint64_t last_segment_number = 0;
  std::uint64_t last_segment_byte_count = 0;  // Without a torn tail.
  std::uint64_t last_sync_marker_offset =
      0;  // In the last segment. The bytes before it are durable.

  // Drops the entries that are not known to be committed, and continues after `position`.
  void reset_to(LogPosition position);
  // Returns the entries above `index`.
  [[nodiscard]] std::span<const EntryLocation> get_entries_after(LogIndex index) const;
  // Returns whether the log continues from `position`: it has that entry, or was reset to it.
  [[nodiscard]] bool contains(LogPosition position) const;
  // Returns whether a checkpoint at `position` is past the log's end, or conflicts with an entry.
  [[nodiscard]] bool is_superseded_by(LogPosition position) const {
    return position.index > base_index && !contains(position);
  }
};

// Opens segments by number.
class SegmentReader {
 public:
  // A segment is read from the first of `directories` that has it.
  SegmentReader(FileSystem& file_system, std::vector<Path> directories, std::uint64_t replica_id);

  // Both throw DamageError. Only the end of the last segment, after its last sync marker, may be
  // invalid: that is a torn tail, and it is left out.
  [[nodiscard]] LogContents scan_log();
  // Scans only as many segments as it takes to find that the entry at `first_index` is committed.
  // Returns the consecutive committed entries from there on, none if the files don't show its
  // commit yet, and no value if it was trimmed or skipped by a snapshot. Throws DamageError.
  // The entries up to `checkpoint_index` are committed even if no sync marker says so.
  [[nodiscard]] std::optional<std::vector<EntryLocation>> scan_committed_entries(
      LogIndex first_index, LogIndex checkpoint_index = {});
  // The frame's payload is valid until the next call.
  [[nodiscard]] Frame read_entry(const EntryLocation& location);

 private:
  struct Segment {
    Path path;
    std::unique_ptr<File> file;
    SegmentHeader header;
  };

  [[nodiscard]] Segment open_segment(std::uint64_t number) const;
  void scan_segment(const Segment& segment, std::optional<std::uint64_t> sealed_byte_count,
                    LogContents& contents) const;

  FileSystem& file_system_;
  std::vector<Path> directories_;
  std::uint64_t replica_id_;
  Segment current_segment_;  // The segment of read_entry.
  std::string frame_bytes_;
};

}  // namespace nimbara::storage
