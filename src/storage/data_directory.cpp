#include "storage/data_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/archive.h"
#include "storage/files.h"

namespace nimbara::storage {
namespace {

constexpr std::string_view identity_magic = "NIMBIDEN";
constexpr std::string_view identity_file_name = "identity";
constexpr std::string_view damaged_extension = ".damaged";
constexpr std::size_t checkpoint_generation_count = 2;
constexpr std::size_t max_spare_count = 8;

class ArchiveError : public IoError {
 public:
  using IoError::IoError;
};

// No error of the archive ends the replica.
template <typename Function>
void access_archive(const Function& access) try {
  access();
} catch (const std::runtime_error& error) {
  throw ArchiveError(error.what());
}

bool is_replica_file(const std::string& name) {
  return name == identity_file_name || name.ends_with(segment_extension) ||
         name.ends_with(checkpoint_extension);
}

}  // namespace

DataDirectory::DataDirectory(FileSystem& file_system, StorageOptions options)
    : file_system_(file_system), options_(std::move(options)) {}

std::unique_ptr<DirectoryLock> DataDirectory::acquire_lock() const {
  file_system_.create_directory(options_.data_directory);
  return file_system_.lock_directory(options_.data_directory);
}

bool DataDirectory::has_replica_files() const {
  return std::ranges::any_of(file_system_.list_directory(options_.data_directory), is_replica_file);
}

Identity DataDirectory::read_identity() const {
  const Path path = options_.data_directory / identity_file_name;
  if (std::ranges::count(file_system_.list_directory(options_.data_directory),
                         identity_file_name) == 0) {
    throw DamageError(fmt::format("{} is missing", path.string()));
  }
  const std::string bytes = read_file(file_system_, path);
  std::string_view body = decode_envelope(identity_magic, bytes, path.native());
  return {take_integer<std::uint64_t>(body), take_integer<std::uint64_t>(body)};
}

void DataDirectory::write_identity(const Identity& identity) const {
  std::string body;
  append_integer(body, identity.cluster_id);
  append_integer(body, identity.replica_id);
  write_file_atomically(file_system_, options_.data_directory / identity_file_name,
                        encode_envelope(identity_magic, body));
}

std::unique_ptr<LogWriter> DataDirectory::create_log(std::uint64_t replica_id) const {
  return std::make_unique<LogWriter>(file_system_, options_.data_directory, replica_id,
                                     options_.segment_byte_count, LogContents{});
}

RecoveredLog DataDirectory::recover_log(std::uint64_t replica_id) const {
  RecoveredLog log{load_newest_checkpoint(), make_reader(replica_id).scan_log()};
  const LogPosition position = decode_checkpoint(log.checkpoint_bytes, "checkpoint").position;
  const bool is_log_superseded = log.contents.is_superseded_by(position);
  if (!is_log_superseded && !log.contents.contains(position)) {
    throw DamageError(fmt::format(
        "the log in {} starts after index {}, but the newest intact checkpoint is at {}",
        options_.data_directory.string(), to_number(log.contents.base_index),
        to_number(position.index)));
  }
  for (const std::string& name : file_system_.list_directory(options_.data_directory)) {
    if (name.ends_with(temporary_extension)) {
      file_system_.remove_file(options_.data_directory / name);
    }
  }
  log.writer = std::make_unique<LogWriter>(file_system_, options_.data_directory, replica_id,
                                           options_.segment_byte_count, log.contents);
  if (is_log_superseded) {
    // The process ended after it stored the checkpoint and before the log reached it.
    log.writer->add_reset(position);
    log.writer->sync(position.index);
    log.contents.reset_to(position);
  }
  return log;
}

Path DataDirectory::set_aside() const {
  const auto earlier_numbers = list_files(damaged_extension);
  Path destination =
      make_path(earlier_numbers.empty() ? 1 : earlier_numbers.back() + 1, damaged_extension);
  file_system_.create_directory(destination);
  // The identity sorts last and moves first, so that an interrupted move leaves no valid replica.
  auto names = file_system_.list_directory(options_.data_directory);
  std::ranges::reverse(names);
  for (const std::string& name : names) {
    if (!is_replica_file(name)) continue;
    file_system_.rename_file(options_.data_directory / name, destination / name);
    file_system_.sync_directory(destination);
    file_system_.sync_directory(options_.data_directory);
  }
  return destination;
}

void DataDirectory::write_checkpoint(LogIndex index, std::string_view bytes) const {
  write_file_atomically(file_system_, make_path(to_number(index), checkpoint_extension), bytes);
}

void DataDirectory::write_checkpoint(const CheckpointView& checkpoint) const {
  const auto [header, trailer] = frame_checkpoint(checkpoint);
  const std::string_view parts[] = {header, checkpoint.state, trailer};
  write_file_atomically(
      file_system_, make_path(to_number(checkpoint.position.index), checkpoint_extension), parts);
}

void DataDirectory::trim(std::uint64_t replica_id, std::optional<LogIndex> reader_index,
                         bool keeps_oldest_checkpoint) const {
  auto indexes = list_files(checkpoint_extension);
  if (indexes.size() < checkpoint_generation_count) return;
  if (keeps_oldest_checkpoint && indexes.size() > checkpoint_generation_count &&
      list_files(segment_extension).size() * options_.segment_byte_count <=
          options_.reader_log_byte_count) {
    const LogIndex oldest_index{indexes.front()};
    reader_index = std::min(oldest_index, reader_index.value_or(oldest_index));
    indexes.erase(indexes.begin());
  }
  const std::size_t obsolete_count = indexes.size() - checkpoint_generation_count;
  try {
    if (!options_.archive_directory.empty()) {
      access_archive([&] {
        move_diverged_files(file_system_, options_.data_directory,
                            get_history_directories(replica_id).back());
      });
    }
    for (const std::uint64_t index : std::span(indexes).first(obsolete_count)) {
      const Path path = make_path(index, checkpoint_extension);
      archive_file(replica_id, path, std::nullopt);
      file_system_.remove_file(path);
    }
    trim_segments(replica_id, LogIndex{indexes[obsolete_count]}, reader_index);
  } catch (const ArchiveError& error) {
    // The replicas' archives often share a volume, so an exit would end all of them.
    spdlog::error("cannot write to the archive: {}; {} is not trimmed until that succeeds",
                  error.what(), options_.data_directory.string());
  }
}

void DataDirectory::extend_spare_segment(std::uint64_t byte_count) const {
  if (!list_files(spare_extension).empty()) return;
  const Path path = make_path(0, spare_extension);
  const Path temporary_path = make_temporary_path(path);
  const bool exists = std::ranges::binary_search(
      file_system_.list_directory(options_.data_directory), temporary_path.filename().native());
  const auto file =
      file_system_.open_file(temporary_path, exists ? OpenMode::overwrite : OpenMode::create);
  const std::uint64_t offset = file->get_size();
  const std::uint64_t end_offset = std::min(offset + byte_count, options_.segment_byte_count);
  write_zeros(*file, offset, end_offset);
  if (end_offset < options_.segment_byte_count) return;
  file->sync();
  file_system_.rename_file(temporary_path, path);
  file_system_.sync_directory(options_.data_directory);
}

SegmentReader DataDirectory::make_reader(std::uint64_t replica_id) const {
  return {file_system_, {options_.data_directory}, replica_id};
}

SegmentReader DataDirectory::make_history_reader(std::uint64_t replica_id) const {
  return {file_system_, get_history_directories(replica_id), replica_id};
}

std::vector<Path> DataDirectory::get_history_directories(std::uint64_t replica_id) const {
  if (options_.archive_directory.empty()) return {options_.data_directory};
  return {options_.data_directory, options_.archive_directory / fmt::format("{:016x}", replica_id)};
}

std::vector<std::uint64_t> DataDirectory::list_files(std::string_view extension) const {
  return list_numbered_files(file_system_, options_.data_directory, extension);
}

Path DataDirectory::make_path(std::uint64_t number, std::string_view extension) const {
  return make_numbered_path(options_.data_directory, number, extension);
}

std::string DataDirectory::load_newest_checkpoint() const {
  auto indexes = list_files(checkpoint_extension);
  std::ranges::reverse(indexes);
  for (const std::uint64_t index : indexes) {
    const Path path = make_path(index, checkpoint_extension);
    try {
      std::string bytes = read_file(file_system_, path);
      if (decode_checkpoint(bytes, path.native()).position.index == LogIndex{index}) return bytes;
      throw DamageError(fmt::format("{} holds another index", path.string()));
    } catch (const DamageError& error) {
      spdlog::warn("{}; falling back to the previous checkpoint generation", error.what());
      file_system_.rename_file(path, Path(path) += damaged_extension);
    }
  }
  throw DamageError(fmt::format("{} has no intact checkpoint", options_.data_directory.string()));
}

void DataDirectory::trim_segments(std::uint64_t replica_id, LogIndex checkpoint_index,
                                  std::optional<LogIndex> reader_index) const {
  std::vector<SegmentHeader> headers;
  std::uint64_t sealed_byte_count = 0;
  for (const std::uint64_t number : list_files(segment_extension)) {
    const Path path = make_path(number, segment_extension);
    headers.push_back(read_segment_header(*file_system_.open_file(path, OpenMode::read), path));
    if (headers.size() > 1) sealed_byte_count += headers.back().previous_byte_count;
  }
  std::vector<std::uint64_t> archived_numbers;
  if (!options_.archive_directory.empty()) {
    access_archive([&] {
      archived_numbers = list_numbered_files(
          file_system_, get_history_directories(replica_id).back(), segment_extension);
    });
  }
  bool is_retained_for_reader = false;
  for (std::size_t index = 1; index < headers.size(); ++index) {
    const SegmentHeader& successor = headers[index];
    // The checkpoint's own entry stays, because recovery compares its term.
    if (sealed_byte_count <= options_.retained_log_byte_count ||
        successor.last_index >= checkpoint_index) {
      break;
    }
    if (!is_retained_for_reader && reader_index && successor.last_index >= *reader_index) {
      is_retained_for_reader = sealed_byte_count <= options_.reader_log_byte_count;
      if (!is_retained_for_reader && options_.archive_directory.empty()) {
        spdlog::error(
            "trimming the entries up to {}, although a log reader needs those after {}: the log "
            "exceeds --reader-log-size, {} bytes",
            to_number(successor.last_index), to_number(*reader_index),
            options_.reader_log_byte_count);
      }
    }
    // A stopped reader must not delay the archive.
    const std::uint64_t number = successor.number - 1;
    if (!std::ranges::binary_search(archived_numbers, number))
      archive_file(replica_id, make_path(number, segment_extension), successor.previous_byte_count);
    if (!is_retained_for_reader) recycle_segment(number);
    sealed_byte_count -= successor.previous_byte_count;
  }
}

void DataDirectory::archive_file(std::uint64_t replica_id, const Path& path,
                                 std::optional<std::uint64_t> byte_count) const {
  if (options_.archive_directory.empty()) return;
  const Path directory = get_history_directories(replica_id).back();
  const auto file = file_system_.open_file(path, OpenMode::read);
  const std::string bytes = file->read_at(0, byte_count.value_or(file->get_size()));
  access_archive([&] { write_archive_file(file_system_, directory, path.filename(), bytes); });
}

// The segment's name is durably gone before the writer can find the spare and overwrite it, and
// before the next segment goes.
void DataDirectory::recycle_segment(std::uint64_t number) const {
  const Path path = make_path(number, segment_extension);
  const Path temporary_path = make_temporary_path(path);
  file_system_.rename_file(path, temporary_path);
  file_system_.sync_directory(options_.data_directory);
  if (list_files(spare_extension).size() < max_spare_count) {
    file_system_.rename_file(temporary_path, make_path(number, spare_extension));
  } else {
    file_system_.remove_file(temporary_path);
  }
}

}  // namespace nimbara::storage
