#include "storage/files.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <utility>

namespace nimbara::storage {
namespace {

// A large file is written back in pieces, because a log sync waits for the writes that the disk has
// queued before it. See journal/segment-files.md.
constexpr std::size_t write_back_byte_count = std::size_t{128} << 10U;
// The page cache keeps a write's bytes in one folio, and each later write visits all of that.
constexpr std::size_t folio_byte_count = std::size_t{16} << 10U;

}  // namespace

Path make_numbered_path(const Path& directory, std::uint64_t number, std::string_view extension) {
  return directory / fmt::format("{:020}{}", number, extension);
}

std::vector<std::uint64_t> list_numbered_files(FileSystem& file_system, const Path& directory,
                                               std::string_view extension) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : file_system.list_directory(directory)) {
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (make_numbered_path({}, number, extension) == name) numbers.push_back(number);
  }
  return numbers;
}

std::set<std::uint64_t> merge_numbered_files(FileSystem& file_system,
                                             std::span<const Path> directories,
                                             std::string_view extension) {
  std::set<std::uint64_t> numbers;
  for (const Path& directory : directories) {
    const auto listed_numbers = list_numbered_files(file_system, directory, extension);
    numbers.insert(listed_numbers.begin(),
                   numbers.empty() ? listed_numbers.end()
                                   : std::ranges::upper_bound(listed_numbers, *numbers.rbegin()));
  }
  return numbers;
}

Path find_numbered_file(FileSystem& file_system, std::span<const Path> directories,
                        std::uint64_t number, std::string_view extension) {
  for (const Path& directory : directories) {
    if (std::ranges::binary_search(list_numbered_files(file_system, directory, extension),
                                   number)) {
      return make_numbered_path(directory, number, extension);
    }
  }
  throw DamageError(fmt::format(
      "{} is missing", make_numbered_path(directories.front(), number, extension).string()));
}

Path make_temporary_path(const Path& path) { return Path(path) += temporary_extension; }

std::string read_file(FileSystem& file_system, const Path& path) {
  const auto file = file_system.open_file(path, OpenMode::read);
  return file->read_at(0, file->get_size());
}

void write_zeros(File& file, std::uint64_t offset, std::uint64_t end_offset) {
  const std::string zeros(folio_byte_count, '\0');
  while (offset < end_offset) {
    const auto bytes = std::string_view(zeros).substr(offset % zeros.size(), end_offset - offset);
    file.write_at(offset, bytes);
    offset += bytes.size();
    if (offset % write_back_byte_count == 0) file.write_back();
  }
}

void write_file_atomically(FileSystem& file_system, const Path& path, std::string_view bytes) {
  write_file_atomically(file_system, path, std::span(&bytes, 1));
}

void write_file_atomically(FileSystem& file_system, const Path& path,
                           std::span<const std::string_view> parts) {
  const Path temporary_path = make_temporary_path(path);
  const auto file = file_system.open_file(temporary_path, OpenMode::create);
  std::string buffer;
  std::uint64_t offset = 0;
  const auto flush_buffer = [&] {
    file->write_at(std::exchange(offset, offset + buffer.size()), buffer);
    file->write_back();
    buffer.clear();
  };
  for (std::string_view part : parts) {
    while (!part.empty()) {
      const std::string_view bytes = part.substr(0, write_back_byte_count - buffer.size());
      buffer += bytes;
      part.remove_prefix(bytes.size());
      if (buffer.size() == write_back_byte_count) flush_buffer();
    }
  }
  if (!buffer.empty()) flush_buffer();
  file->sync();
  file_system.rename_file(temporary_path, path);
  file_system.sync_directory(path.parent_path());
}

}  // namespace nimbara::storage
