#include "storage/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "storage/files.h"
#include "storage/segment_format.h"

namespace nimbara::storage {
namespace {

bool has_entry(FileSystem& file_system, const Path& path) {
  return std::ranges::binary_search(file_system.list_directory(path.parent_path()),
                                    path.filename().native());
}

Path create_branch(FileSystem& file_system, const Path& replica_archive) {
  for (int number = 1;; ++number) {
    Path branch = Path(replica_archive) += fmt::format(".{}", number);
    if (has_entry(file_system, branch)) continue;
    spdlog::warn("the data directory is an older copy than {}; moving the later files to {}",
                 replica_archive.string(), branch.string());
    file_system.create_directory(branch);
    return branch;
  }
}

void move_file(FileSystem& file_system, const Path& path, const Path& branch) {
  file_system.rename_file(path, branch / path.filename());
  file_system.sync_directory(branch);
  file_system.sync_directory(path.parent_path());
}

// Returns whether the archive's segment is the data directory's, up to its successor's start.
bool is_same_segment(FileSystem& file_system, const Path& data_directory,
                     const Path& replica_archive, std::uint64_t number) {
  const Path successor = make_numbered_path(data_directory, number + 1, segment_extension);
  if (!has_entry(file_system, successor)) return false;
  const SegmentHeader header =
      read_segment_header(*file_system.open_file(successor, OpenMode::read), successor);
  const Path path = make_numbered_path(data_directory, number, segment_extension);
  return file_system.open_file(path, OpenMode::read)->read_at(0, header.previous_byte_count) ==
         read_file(file_system, replica_archive / path.filename());
}

}  // namespace

void move_diverged_files(FileSystem& file_system, const Path& data_directory,
                         const Path& replica_archive) {
  const auto own_segments = list_numbered_files(file_system, data_directory, segment_extension);
  const auto own_checkpoints =
      list_numbered_files(file_system, data_directory, checkpoint_extension);
  if (own_segments.empty() || own_checkpoints.empty()) return;
  const auto segments = list_numbered_files(file_system, replica_archive, segment_extension);
  const auto is_diverged = [&](std::uint64_t number) {
    return number >= own_segments.front() &&
           !is_same_segment(file_system, data_directory, replica_archive, number);
  };
  // Every segment after a diverged one is diverged too.
  if (segments.empty() || !is_diverged(segments.back())) return;
  const auto first_diverged = std::ranges::partition_point(segments, std::not_fn(is_diverged));

  const Path branch = create_branch(file_system, replica_archive);
  const auto get_path = [&](std::uint64_t number, std::string_view extension) {
    return make_numbered_path(replica_archive, number, extension);
  };
  if (first_diverged != segments.begin()) {
    // A reader of the branch finds the last common entries in it.
    const Path path = get_path(*std::prev(first_diverged), segment_extension);
    write_file_atomically(file_system, branch / path.filename(), read_file(file_system, path));
  }
  // The first diverged segment moves last, so that the next call completes an interrupted one.
  for (const auto index : list_numbered_files(file_system, replica_archive, checkpoint_extension)) {
    if (index >= own_checkpoints.front())
      move_file(file_system, get_path(index, checkpoint_extension), branch);
  }
  for (const std::uint64_t number : std::span(first_diverged, segments.end()) | std::views::reverse)
    move_file(file_system, get_path(number, segment_extension), branch);
}

void write_archive_file(FileSystem& file_system, const Path& replica_archive, const Path& name,
                        std::string_view bytes) {
  const Path path = replica_archive / name;
  file_system.create_directory(replica_archive);
  if (has_entry(file_system, path) && read_file(file_system, path) != bytes)
    move_file(file_system, path, create_branch(file_system, replica_archive));
  write_file_atomically(file_system, path, bytes);
}

}  // namespace nimbara::storage
