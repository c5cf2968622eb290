#include "world/saved_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <memory>

#include "core/time.h"
#include "net/files.h"

namespace nimbara::world {
namespace {

namespace fs = std::filesystem;

// Without a lease, a save counts as finished this long after its last write.
constexpr Duration min_unleased_file_age = 2s;

// This kernel does not know all writers of a file on a network or user-space file system.
bool is_local_file(int descriptor) {
  constexpr std::array<std::uint32_t, 6> remote_types{NFS_SUPER_MAGIC,  CIFS_SUPER_MAGIC,
                                                      SMB2_SUPER_MAGIC, CEPH_SUPER_MAGIC,
                                                      FUSE_SUPER_MAGIC, V9FS_MAGIC};
  struct statfs status {};
  return ::fstatfs(descriptor, &status) == 0 &&
         std::ranges::count(remote_types, static_cast<std::uint32_t>(status.f_type)) == 0;
}

// Returns false if `path` has a writer. The kernel then refuses a read lease; otherwise the lease
// delays new writers until `descriptor` is closed. A lease needs the file's owner or CAP_LEASE.
bool exclude_writers(int descriptor, const fs::path& path) {
  // A new writer signals the lease's holder. Unlike SIGIO, SIGURG is ignored by default.
  if (is_local_file(descriptor) && ::fcntl(descriptor, F_SETSIG, SIGURG) == 0) {
    if (::fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0) return true;
    if (errno == EAGAIN) return false;
  }
  const auto age = fs::file_time_type::clock::now() - fs::last_write_time(path);
  return std::chrono::abs(age) >= min_unleased_file_age;
}

}  // namespace

std::string read_saved_file(const fs::path& path) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "re"),
                                                             std::fclose);
  if (!file) throw std::system_error(errno, std::generic_category(), path.string());
  if (!exclude_writers(::fileno(file.get()), path)) {
    throw IncompleteSave(path.string() + " is still being written");
  }
  return net::read_file(path);
}

}  // namespace nimbara::world
