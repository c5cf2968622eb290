#include "cli/bucket_access.h"

#include <fmt/core.h>

#include <csignal>
#include <iostream>

#include "cli/options.h"
#include "operations/bucket/bucket_client.h"
#include "storage/posix_file_system.h"

namespace nimbara::cli {
namespace {

struct BackupBucketArguments {
  std::string url;
  std::filesystem::path directory = default_cluster_directory;
  BucketArguments bucket;
};

std::string read_required_variable(const char* name) {
  const char* value = std::getenv(name);
  if (value != nullptr && *value != '\0') return value;
  throw std::runtime_error(
      fmt::format("the environment variable {} must have the bucket's access key", name));
}

bucket::BucketSettings make_keyless_settings(const std::string& url,
                                             const BucketArguments& arguments) {
  if (arguments.endpoint.empty())
    throw std::runtime_error(url + " needs --endpoint, the address of its S3 service");
  bucket::BucketSettings settings{url, arguments.endpoint, arguments.region,
                                  read_required_variable("AWS_ACCESS_KEY_ID"),
                                  read_required_variable("AWS_SECRET_ACCESS_KEY")};
  bucket::validate_settings(settings);
  return settings;
}

void run_backup_bucket(const BackupBucketArguments& arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // libcurl may write to a closed socket.
  std::ignore = ClusterDirectory(arguments.directory).load_deployment();
  bucket::BucketSettings settings = make_keyless_settings(arguments.url, arguments.bucket);
  const std::filesystem::path key_file = bucket::get_key_file(arguments.directory);
  if (!arguments.bucket.key_file.empty()) {
    settings.encryption_key = bucket::load_encryption_key(arguments.bucket.key_file);
  } else {
    settings.encryption_key = std::filesystem::exists(key_file)
                                  ? bucket::load_encryption_key(key_file)
                                  : bucket::generate_encryption_key();
  }
  bucket::check_bucket_access(settings);
  bucket::save_settings(arguments.directory, settings);
  std::cout << fmt::format(
      "The city's continuous backup now goes to {0} too; `nimbara status` shows its age.\n"
      "Copy {1} to another place than this machine and the bucket, such as a password manager. "
      "Without that key, nobody can restore the backup:\n"
      "  nimbara restore {0} city --endpoint {2} --region {3} --key-file KEY "
      "--with-configuration\n",
      settings.url, key_file.string(), settings.endpoint, settings.region);
}

}  // namespace

void add_bucket_options(CLI::App& parser, BucketArguments& arguments) {
  parser.add_option("--endpoint", arguments.endpoint, "The S3 service, as http[s]://HOST[:PORT]")
      ->type_name("URL");
  parser.add_option("--region", arguments.region, "The bucket's region")->capture_default_str();
  parser.add_option("--key-file", arguments.key_file, "The key that encrypts the backup")
      ->check(CLI::ExistingFile);
}

void add_backup_bucket_command(CLI::App& app) {
  auto [parser, arguments] = add_command(
      app, "backup-bucket", "Upload the city's continuous backup to S3-compatible storage",
      run_backup_bucket);
  parser.add_option("url", arguments.url, "s3://BUCKET[/PREFIX]")->required();
  add_directory_argument(parser, arguments.directory);
  add_bucket_options(parser, arguments.bucket);
  parser.footer("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must have the bucket's access key.");
}

bucket::BucketSettings make_bucket_settings(const std::string& url,
                                            const BucketArguments& arguments) {
  bucket::BucketSettings settings = make_keyless_settings(url, arguments);
  if (arguments.key_file.empty()) {
    throw std::runtime_error(url + " needs --key-file, a copy of the city's " +
                             bucket::get_key_file({}).string());
  }
  settings.encryption_key = bucket::load_encryption_key(arguments.key_file);
  return settings;
}

DownloadDirectory::DownloadDirectory(std::filesystem::path path) : path_(std::move(path)) {
  namespace fs = std::filesystem;
  storage::PosixFileSystem file_system;
  file_system.create_directory(path_);
  lock_ = file_system.lock_directory(path_);
  fs::permissions(path_, fs::perms::owner_all);
  for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(path_), {}))
    fs::remove(entry);
}

DownloadDirectory::~DownloadDirectory() {
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
}

}  // namespace nimbara::cli
