#include "storage/log_scan.h"

#include <fmt/core.h>

#include <algorithm>

#include "storage/files.h"

namespace nimbara::storage {
namespace {

void remove_entries_after(LogIndex index, LogContents& contents) {
  while (!contents.entries.empty() && contents.entries.back().position.index > index) {
    contents.entries.pop_back();
  }
}

void apply_frame(const Frame& frame, const Path& path, LogContents& contents) {
  switch (frame.type) {
    case FrameType::entry:
      if (frame.index > get_successor(contents.last_index) ||
          (contents.base_term && frame.index <= contents.base_index)) {
        throw DamageError(fmt::format("{} has entry {} after entry {}", path.string(),
                                      to_number(frame.index), to_number(contents.last_index)));
      }
      remove_entries_after(LogIndex{to_number(frame.index) - 1}, contents);
      contents.base_index = std::min(contents.base_index, LogIndex{to_number(frame.index) - 1});
      contents.entries.push_back({{frame.index, frame.term},
                                  contents.last_segment_number,
                                  contents.last_segment_byte_count,
                                  static_cast<std::uint32_t>(frame.payload.size())});
      contents.last_index = frame.index;
      break;
    case FrameType::hard_state:
      contents.hard_state = frame.payload;
      break;
    case FrameType::reset:
      contents.reset_to({frame.index, frame.term});
      break;
    case FrameType::sync_marker:
      contents.commit_index = std::max(contents.commit_index, frame.index);
      break;
  }
}

// Applies the valid frames at the front of `bytes`, and returns the bytes after them.
std::string_view apply_frames(std::string_view bytes, const FrameCodec& codec, const Path& path,
                              LogContents& contents) {
  while (const auto frame = codec.decode_frame(bytes, contents.last_segment_byte_count)) {
    apply_frame(*frame, path, contents);
    if (frame->type == FrameType::sync_marker)
      contents.last_sync_marker_offset = contents.last_segment_byte_count;
    const std::size_t frame_byte_count = frame_header_byte_count + frame->payload.size();
    contents.last_segment_byte_count += frame_byte_count;
    bytes.remove_prefix(frame_byte_count);
  }
  return bytes;
}

[[noreturn]] void throw_damaged_frame(const Path& path, std::uint64_t offset) {
  throw DamageError(
      fmt::format("{} has a damaged frame in synced data, at offset {}", path.string(), offset));
}

}  // namespace

void LogContents::reset_to(LogPosition position) {
  remove_entries_after(std::min(commit_index, position.index), *this);
  base_index = position.index;
  base_term = position.term;
  last_index = position.index;
}

std::span<const EntryLocation> LogContents::get_entries_after(LogIndex index) const {
  return {std::ranges::partition_point(
              entries, [&](const EntryLocation& entry) { return entry.position.index <= index; }),
          entries.end()};
}

bool LogContents::contains(LogPosition position) const {
  if (position.index <= base_index)
    return position.index == base_index && position.term == base_term;
  const auto suffix = get_entries_after(LogIndex{to_number(position.index) - 1});
  return !suffix.empty() && suffix.front().position == position;
}

SegmentReader::SegmentReader(FileSystem& file_system, std::vector<Path> directories,
                             std::uint64_t replica_id)
    : file_system_(file_system), directories_(std::move(directories)), replica_id_(replica_id) {}

LogContents SegmentReader::scan_log() {
  const auto numbers = merge_numbered_files(file_system_, directories_, segment_extension);
  if (numbers.empty()) {
    throw DamageError(fmt::format("{} has no segment", directories_.front().string()));
  }
  LogContents contents;
  Segment segment = open_segment(*numbers.begin());
  contents.base_index = contents.last_index = segment.header.last_index;
  if (contents.base_index == LogIndex{}) contents.base_term = Term{};
  while (segment.header.number < *numbers.rbegin()) {
    Segment successor = open_segment(segment.header.number + 1);
    scan_segment(segment, successor.header.previous_byte_count, contents);
    segment = std::move(successor);
  }
  scan_segment(segment, std::nullopt, contents);
  return contents;
}

std::optional<std::vector<EntryLocation>> SegmentReader::scan_committed_entries(
    LogIndex first_index, LogIndex checkpoint_index) {
  const auto numbers = merge_numbered_files(file_system_, directories_, segment_extension);
  // The log had no entry at first_index when such a segment began, so no earlier one has its final
  // version.
  const auto starts_before_entry = [&](std::uint64_t number) {
    try {
      return open_segment(number).header.last_index < first_index;
    } catch (const DamageError&) {
      return true;  // It is opened again if the entry needs it.
    }
  };
  auto number = std::reverse_iterator(std::ranges::partition_point(numbers, starts_before_entry));
  // After a truncation, a segment may start below its predecessor.
  if (number == numbers.rend())
    number = std::find_if(numbers.rbegin(), number, starts_before_entry);
  if (number == numbers.rend()) return std::nullopt;
  Segment segment = open_segment(*number);
  LogContents contents;
  contents.base_index = contents.last_index = segment.header.last_index;
  while (contents.commit_index < first_index) {
    if (segment.header.number == *numbers.rbegin()) {
      scan_segment(segment, std::nullopt, contents);
      // Not earlier, because a later segment may replace an entry.
      contents.commit_index = std::max(contents.commit_index, checkpoint_index);
      break;
    }
    Segment successor = open_segment(segment.header.number + 1);
    scan_segment(segment, successor.header.previous_byte_count, contents);
    segment = std::move(successor);
  }
  std::vector<EntryLocation> locations;
  LogIndex index = first_index;
  for (const EntryLocation& location :
       contents.get_entries_after(LogIndex{to_number(first_index) - 1})) {
    if (location.position.index != index || index > contents.commit_index) break;
    locations.push_back(location);
    index = get_successor(index);
  }
  if (locations.empty() && std::max(contents.commit_index, contents.base_index) >= first_index) {
    return std::nullopt;
  }
  return locations;
}

Frame SegmentReader::read_entry(const EntryLocation& location) {
  const auto read_frame = [&] {
    frame_bytes_ = current_segment_.file->read_at(
        location.offset, frame_header_byte_count + location.payload_byte_count);
    return FrameCodec(replica_id_, location.segment_number)
        .decode_frame(frame_bytes_, location.offset);
  };
  // A running replica may have archived and recycled the open file; it is then opened again.
  if (current_segment_.file && current_segment_.header.number == location.segment_number) {
    if (const auto frame = read_frame()) return *frame;
  }
  current_segment_ = open_segment(location.segment_number);
  const auto frame = read_frame();
  if (!frame) throw_damaged_frame(current_segment_.path, location.offset);
  return *frame;
}

SegmentReader::Segment SegmentReader::open_segment(std::uint64_t number) const {
  Segment segment{find_numbered_file(file_system_, directories_, number, segment_extension)};
  segment.file = file_system_.open_file(segment.path, OpenMode::read);
  segment.header = read_segment_header(*segment.file, segment.path);
  if (segment.header.replica_id != replica_id_ || segment.header.number != number) {
    throw DamageError(
        fmt::format("{} is segment {} of replica {:016x}, not segment {} of replica {:016x}",
                    segment.path.string(), segment.header.number, segment.header.replica_id, number,
                    replica_id_));
  }
  return segment;
}

void SegmentReader::scan_segment(const Segment& segment,
                                 std::optional<std::uint64_t> sealed_byte_count,
                                 LogContents& contents) const {
  const FrameCodec codec(replica_id_, segment.header.number);
  contents.last_segment_number = segment.header.number;
  std::uint64_t& offset = contents.last_segment_byte_count;
  offset = contents.last_sync_marker_offset = segment_header_byte_count;
  // A running replica may append during the read, so damage counts only if a second read has it.
  for (std::uint64_t suspect_offset = 0; suspect_offset != offset;) {
    suspect_offset = offset;
    const std::uint64_t file_size = segment.file->get_size();
    const std::uint64_t end =
        std::max(offset, std::min(file_size, sealed_byte_count.value_or(file_size)));
    const std::string bytes = segment.file->read_at(offset, end - offset);
    const std::string_view tail = apply_frames(bytes, codec, segment.path, contents);
    if (sealed_byte_count ? offset == *sealed_byte_count
                          : !codec.contains_sync_marker(tail, offset)) {
      return;
    }
  }
  throw_damaged_frame(segment.path, offset);
}

}  // namespace nimbara::storage
