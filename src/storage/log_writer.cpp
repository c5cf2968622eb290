#include "storage/log_writer.h"

#include <algorithm>

#include "core/check.h"
#include "storage/files.h"

namespace nimbara::storage {
namespace {

// A sync that changes the file's size takes twice as long (journal/segment-files.md).
constexpr std::uint64_t growth_byte_count = std::uint64_t{128} << 10U;

}  // namespace

LogWriter::LogWriter(FileSystem& file_system, Path directory, std::uint64_t replica_id,
                     std::uint64_t segment_byte_count, const LogContents& contents)
    : file_system_(file_system),
      directory_(std::move(directory)),
      replica_id_(replica_id),
      segment_byte_count_(segment_byte_count),
      segment_number_(contents.last_segment_number),
      offset_(contents.last_segment_byte_count),
      last_index_(contents.last_index),
      hard_state_(contents.hard_state) {
  if (segment_number_ != 0) {
    // After SIGKILL, the scan may have read frames and names that are only in the page cache.
    file_ = file_system_.open_file(
        make_numbered_path(directory_, segment_number_, segment_extension), OpenMode::overwrite);
    // A failed sync may have left them there as clean pages, which no later sync would write.
    const std::uint64_t tail_offset = contents.last_sync_marker_offset;
    file_->write_at(tail_offset, read_valid_frames(tail_offset));
    file_system_.sync_directory(directory_);
  }
  start_segment();
}

// The kernel may have evicted such pages since the scan.
std::string LogWriter::read_valid_frames(std::uint64_t start_offset) const {
  std::string bytes = file_->read_at(start_offset, offset_ - start_offset);
  const FrameCodec codec(replica_id_, segment_number_);
  for (std::uint64_t offset = start_offset; offset < offset_;) {
    const auto frame =
        codec.decode_frame(std::string_view(bytes).substr(offset - start_offset), offset);
    if (!frame) {
      throw IoError(fmt::format("segment {} in {} has changed at offset {} during the recovery",
                                segment_number_, directory_.string(), offset));
    }
    offset += frame_header_byte_count + frame->payload.size();
  }
  return bytes;
}

void LogWriter::add_hard_state(std::string_view hard_state) {
  add_frame({.type = FrameType::hard_state, .payload = hard_state});
  hard_state_ = hard_state;
}

void LogWriter::add_reset(LogPosition position) {
  add_frame({FrameType::reset, position.index, position.term});
  last_index_ = position.index;
}

void LogWriter::add_entry(LogPosition position, std::uint8_t entry_type, std::string_view payload) {
  NIMBARA_CHECK(position.index <= get_successor(last_index_), "entry {} follows entry {}",
                to_number(position.index), to_number(last_index_));
  add_frame({FrameType::entry, position.index, position.term, entry_type, payload});
  last_index_ = position.index;
}

void LogWriter::sync(LogIndex commit_index) {
  if (buffer_.empty()) return;
  file_->write_at(offset_, buffer_);
  grow_file();
  file_->sync();
  offset_ += buffer_.size();
  buffer_.clear();
  // The marker proves to a later scan that the frames before it were not torn. The next sync makes
  // it durable.
  const std::string marker =
      FrameCodec(replica_id_, segment_number_).encode_sync_marker(commit_index, offset_);
  file_->write_at(offset_, marker);
  offset_ += marker.size();
}

// The next large write would pass the zeros at once.
void LogWriter::grow_file() {
  const std::uint64_t end_offset = offset_ + buffer_.size();
  if (end_offset < file_byte_count_ || buffer_.size() > growth_byte_count / 2) return;
  file_byte_count_ = std::min(end_offset + growth_byte_count, segment_byte_count_);
  write_zeros(*file_, end_offset, file_byte_count_);
}

void LogWriter::add_frame(const Frame& frame) {
  if (buffer_.empty() && offset_ >= segment_byte_count_) start_segment();
  FrameCodec(replica_id_, segment_number_).append_frame(frame, offset_, buffer_);
}

void LogWriter::start_segment() {
  if (file_) file_->sync();
  ++segment_number_;
  const FrameCodec codec(replica_id_, segment_number_);
  std::string bytes = encode_segment_header({replica_id_, segment_number_, offset_, last_index_});
  // Each segment repeats the hard state, so that trimming can't remove it.
  codec.append_frame({.type = FrameType::hard_state, .payload = hard_state_}, 0, bytes);
  bytes += codec.encode_sync_marker(LogIndex{}, bytes.size());

  const Path path = make_numbered_path(directory_, segment_number_, segment_extension);
  const auto spares = list_numbered_files(file_system_, directory_, spare_extension);
  const Path source = spares.empty()
                          ? make_temporary_path(path)
                          : make_numbered_path(directory_, spares.front(), spare_extension);
  const auto file =
      file_system_.open_file(source, spares.empty() ? OpenMode::create : OpenMode::overwrite);
  file->write_at(0, bytes);
  file->sync();
  file_system_.rename_file(source, path);
  file_system_.sync_directory(directory_);
  file_ = file_system_.open_file(path, OpenMode::overwrite);
  offset_ = bytes.size();
  file_byte_count_ = file_->get_size();
}

}  // namespace nimbara::storage
