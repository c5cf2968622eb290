#include "cli/archive_check.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "core/time.h"
#include "storage/posix_file_system.h"

namespace nimbara::cli {
namespace {

constexpr Duration check_timeout = 2s;

storage::Path get_replica_archive(const storage::StorageOptions& options) {
  storage::PosixFileSystem file_system;
  const storage::DataDirectory directory(file_system, options);
  try {
    return directory.get_history_directories(directory.read_identity().replica_id).back();
  } catch (const storage::DamageError&) {
    return options.archive_directory;  // The replica gets a new id, and so a new subdirectory.
  }
}

// A missing `directory` is created on demand, so its nearest existing ancestor decides.
std::error_code find_write_error(const storage::Path& directory) {
  if (::eaccess((directory / ".").c_str(), W_OK | X_OK) == 0) return {};
  if (errno == ENOENT) return find_write_error(directory.parent_path());
  return {errno, std::generic_category()};
}

}  // namespace

void check_archive_directory(const storage::StorageOptions& options) {
  if (options.archive_directory.empty()) return;
  const storage::Path directory = std::filesystem::absolute(get_replica_archive(options));
  std::packaged_task task([directory] { return find_write_error(directory); });
  std::future<std::error_code> result = task.get_future();
  std::thread(std::move(task)).detach();
  if (result.wait_for(check_timeout) != std::future_status::ready) {
    spdlog::warn("the archive directory {} has not answered within {} s", directory.string(),
                 to_seconds(check_timeout));
    return;
  }
  const std::error_code error = result.get();
  if (!error) return;
  throw std::runtime_error(fmt::format(
      "cannot write to the archive directory {}: {}{}", directory.string(), error.message(),
      error == std::errc::read_only_file_system
          ? "; under systemd, add --archive-directory to the unit's ReadWritePaths"
          : ""));
}

}  // namespace nimbara::cli
