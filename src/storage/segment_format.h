// The header and the frames of a segment file. docs/internals/storage.md gives the bytes.
#pragma once

#include <optional>

#include "core/ids.h"
#include "storage/encoding.h"

namespace nimbara::storage {

struct SegmentHeader {
  std::uint64_t replica_id = 0;
  std::uint64_t number = 0;  // Consecutive, from 1.
  // The valid length of the previous segment, every byte of which is synced.
  std::uint64_t previous_byte_count = 0;
  LogIndex last_index{};  // The last index of the log when this segment began.
};

inline constexpr std::size_t segment_header_byte_count = envelope_byte_count + 32;

[[nodiscard]] std::string encode_segment_header(const SegmentHeader& header);
// Throws DamageError.
[[nodiscard]] SegmentHeader read_segment_header(File& file, const Path& path);

enum class FrameType : std::uint8_t {
  entry = 1,        // Replaces the entries from its index on.
  hard_state = 2,   // Replaces the previous one.
  reset = 3,        // The log is empty and continues after this index and term.
  sync_marker = 4,  // Every earlier byte is synced; `index` is committed.
};

struct Frame {
  FrameType type = FrameType::entry;
  LogIndex index{};
  Term term{};
  std::uint8_t entry_type = 0;  // Opaque to storage.
  std::string_view payload;
};

inline constexpr std::size_t frame_header_byte_count = 26;

// A frame's checksum covers its segment and offset, so that the earlier contents of a recycled file
// and frames inside a payload are never valid.
class FrameCodec {
 public:
  FrameCodec(std::uint64_t replica_id, std::uint64_t segment_number);

  // `buffer` will be written at `buffer_offset` of the segment.
  void append_frame(const Frame& frame, std::uint64_t buffer_offset, std::string& buffer) const;
  [[nodiscard]] std::string encode_sync_marker(LogIndex commit_index, std::uint64_t offset) const;

  // `bytes` starts at `offset` of the segment. Returns nothing unless a valid frame starts there.
  [[nodiscard]] std::optional<Frame> decode_frame(std::string_view bytes,
                                                  std::uint64_t offset) const;
  // Returns whether a valid sync marker starts anywhere in `bytes`, which starts at `offset`.
  [[nodiscard]] bool contains_sync_marker(std::string_view bytes, std::uint64_t offset) const;

 private:
  [[nodiscard]] std::uint32_t compute_frame_checksum(std::string_view frame_bytes,
                                                     std::uint64_t offset) const;

  std::uint64_t salt_;
};

}  // namespace nimbara::storage
