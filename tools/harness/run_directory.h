#pragma once

#include <filesystem>

namespace nimbara::bench {

// `output_directory` or, if that is empty, a temporary directory that the destructor deletes.
class RunDirectory {
 public:
  explicit RunDirectory(const std::filesystem::path& output_directory = {});
  RunDirectory(const RunDirectory&) = delete;
  RunDirectory& operator=(const RunDirectory&) = delete;
  ~RunDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  bool is_temporary_;
};

}  // namespace nimbara::bench
