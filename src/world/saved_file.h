// Reading a file that an editor or an upload may be writing.
#pragma once

#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string>

namespace nimbara::world {

// A file's save has not finished. A later read may succeed.
class IncompleteSave : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

// Throws IncompleteSave while a process has `path` open for writing, or std::system_error.
[[nodiscard]] std::string read_saved_file(const std::filesystem::path& path);
// Throws IncompleteSave as read_saved_file would. Does nothing if `path` can't be opened.
void check_save_finished(const std::filesystem::path& path);
// Repeats `read_files` for up to 10 s while it throws IncompleteSave.
void retry_until_saved(const std::function<void()>& read_files);
// Returns whether `path` is readable, but read_saved_file can judge it only by the time of its last
// write.
[[nodiscard]] bool has_undetectable_writers(const std::filesystem::path& path);

}  // namespace nimbara::world
