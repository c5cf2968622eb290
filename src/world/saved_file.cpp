#include "world/saved_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <memory>
#include <thread>

#include "core/time.h"
#include "net/files.h"

namespace nimbara::world {
namespace {

namespace fs = std::filesystem;

// Without a lease, a save counts as finished this long after its last write.
constexpr Duration min_unleased_file_age = 2s;
constexpr Duration save_timeout = 10s;
constexpr Duration save_poll_interval = 100ms;

// This kernel does not know all writers of a file on a network or user-space file system.
bool is_local_file(int descriptor) {
  constexpr std::array<std::uint32_t, 6> remote_types{NFS_SUPER_MAGIC,  CIFS_SUPER_MAGIC,
                                                      SMB2_SUPER_MAGIC, CEPH_SUPER_MAGIC,
                                                      FUSE_SUPER_MAGIC, V9FS_MAGIC};
  struct statfs status {};
  return ::fstatfs(descriptor, &status) == 0 &&
         std::ranges::count(remote_types, static_cast<std::uint32_t>(status.f_type)) == 0;
}

enum class Lease : std::uint8_t { granted, blocked_by_writer, unsupported };

// A granted read lease delays new writers until `descriptor` is closed. A lease needs the file's
// owner or CAP_LEASE.
Lease request_lease(int descriptor) {
  // A new writer signals the lease's holder. Unlike SIGIO, SIGURG is ignored by default.
  if (!is_local_file(descriptor) || ::fcntl(descriptor, F_SETSIG, SIGURG) != 0)
    return Lease::unsupported;
  if (::fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0) return Lease::granted;
  return errno == EAGAIN ? Lease::blocked_by_writer : Lease::unsupported;
}

bool has_recent_write(const fs::path& path) {
  const auto age = fs::file_time_type::clock::now() - fs::last_write_time(path);
  return std::chrono::abs(age) < min_unleased_file_age;
}

std::unique_ptr<std::FILE, int (*)(std::FILE*)> open_file(const fs::path& path) {
  return {std::fopen(path.c_str(), "re"), std::fclose};
}

void check_writers(const fs::path& path, std::FILE* file) {
  const Lease lease = request_lease(::fileno(file));
  if (lease == Lease::blocked_by_writer || (lease == Lease::unsupported && has_recent_write(path)))
    throw IncompleteSave(path.string() + " is still being written");
}

}  // namespace

std::string read_saved_file(const fs::path& path) {
  const auto file = open_file(path);
  if (!file) throw std::system_error(errno, std::generic_category(), path.string());
  check_writers(path, file.get());
  return net::read_file(path);
}

void check_save_finished(const fs::path& path) {
  if (const auto file = open_file(path)) check_writers(path, file.get());
}

void retry_until_saved(const std::function<void()>& read_files) {
  const Instant deadline = Instant::clock::now() + save_timeout;
  while (true) {
    try {
      return read_files();
    } catch (const IncompleteSave&) {
      if (Instant::clock::now() >= deadline) throw;
      std::this_thread::sleep_for(save_poll_interval);
    }
  }
}

bool has_undetectable_writers(const fs::path& path) {
  const auto file = open_file(path);
  return file && request_lease(::fileno(file.get())) == Lease::unsupported;
}

}  // namespace nimbara::world
