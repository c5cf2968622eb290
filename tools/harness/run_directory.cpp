#include "tools/harness/run_directory.h"

#include <cstdlib>
#include <system_error>

namespace nimbara::bench {

namespace fs = std::filesystem;

RunDirectory::RunDirectory(const fs::path& output_directory)
    : path_(output_directory), is_temporary_(output_directory.empty()) {
  if (!is_temporary_) {
    fs::create_directories(path_);
    return;
  }
  // /tmp is often in memory, where a sync costs nothing and a long run does not fit.
  std::string pattern =
      (std::getenv("TMPDIR") != nullptr ? fs::temp_directory_path() : "/var/tmp") /
      "nimbara-bench-XXXXXX";
  if (::mkdtemp(pattern.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + pattern);
  }
  path_ = pattern;
}

RunDirectory::~RunDirectory() {
  std::error_code ignored_error;
  if (is_temporary_) fs::remove_all(path_, ignored_error);
}

}  // namespace nimbara::bench
