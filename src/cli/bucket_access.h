// The options with which a command reaches a bucket, and the local copy of a backup in one.
#pragma once

#include <CLI/App.hpp>

#include "operations/backup/bucket_download.h"

namespace nimbara::cli {

struct BucketArguments {
  std::string endpoint;
  std::string region = bucket::BucketSettings().region;
  std::filesystem::path key_file;
  std::string run_id;
};

// Adds --endpoint, --region and --key-file.
void add_bucket_options(CLI::App& parser, BucketArguments& arguments);
void add_backup_bucket_command(CLI::App& app);

// Takes the access key from the environment. Throws std::runtime_error for a missing value.
[[nodiscard]] bucket::BucketSettings make_bucket_settings(const std::string& url,
                                                          const BucketArguments& arguments);

// A directory that only its owner may read, and that the destructor removes. The constructor
// removes what a killed process has left in it.
class DownloadDirectory {
 public:
  explicit DownloadDirectory(std::filesystem::path path);
  ~DownloadDirectory();
  DownloadDirectory(const DownloadDirectory&) = delete;
  DownloadDirectory& operator=(const DownloadDirectory&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::unique_ptr<storage::DirectoryLock> lock_;
};

}  // namespace nimbara::cli
