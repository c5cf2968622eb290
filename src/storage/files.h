// File names, and operations on whole files.
#pragma once

#include <set>
#include <span>

#include "storage/file_system.h"

namespace nimbara::storage {

inline constexpr std::string_view segment_extension = ".segment";
inline constexpr std::string_view checkpoint_extension = ".checkpoint";
inline constexpr std::string_view spare_extension = ".spare";  // Becomes a segment.
inline constexpr std::string_view temporary_extension = ".temporary";

// Returns `directory`/NUMBER`extension`, with 20 decimal digits so that names sort by number.
[[nodiscard]] Path make_numbered_path(const Path& directory, std::uint64_t number,
                                      std::string_view extension);
// Returns the ascending numbers of the files that make_numbered_path names with `extension`.
[[nodiscard]] std::vector<std::uint64_t> list_numbered_files(FileSystem& file_system,
                                                             const Path& directory,
                                                             std::string_view extension);

// Returns the ascending numbers that any of `directories` has, up to the highest of the first one
// that has any. The later files of an archive are from before an older copy replaced that one.
[[nodiscard]] std::set<std::uint64_t> merge_numbered_files(FileSystem& file_system,
                                                           std::span<const Path> directories,
                                                           std::string_view extension);
// Returns the file's path in the first of `directories` that has it. Throws DamageError if none
// has.
[[nodiscard]] Path find_numbered_file(FileSystem& file_system, std::span<const Path> directories,
                                      std::uint64_t number, std::string_view extension);

[[nodiscard]] Path make_temporary_path(const Path& path);

[[nodiscard]] std::string read_file(FileSystem& file_system, const Path& path);

// Fills the range from `offset` to `end_offset`, in a form that suits later log writes.
void write_zeros(File& file, std::uint64_t offset, std::uint64_t end_offset);

// Writes a temporary file, syncs it, renames it to `path` and syncs the directory.
void write_file_atomically(FileSystem& file_system, const Path& path, std::string_view bytes);
// The file is the concatenation of `parts`.
void write_file_atomically(FileSystem& file_system, const Path& path,
                           std::span<const std::string_view> parts);

}  // namespace nimbara::storage
