// The address, credentials and encryption key of a bucket, and their files in a cluster directory:
//
//   credentials/backup/bucket.toml
//   credentials/backup/key
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace nimbara::bucket {

struct BucketSettings {
  std::string url;       // "s3://BUCKET[/PREFIX]"
  std::string endpoint;  // "http[s]://HOST[:PORT]"
  std::string region = "us-east-1";
  std::string access_key_id;
  std::string secret_access_key;
  std::string encryption_key;  // 32 bytes.

  bool operator==(const BucketSettings&) const = default;
};

struct BucketAddress {
  std::string bucket;
  std::string prefix;  // Empty, or it ends with a slash.
};

[[nodiscard]] inline bool is_bucket_url(std::string_view text) { return text.starts_with("s3://"); }
[[nodiscard]] std::filesystem::path get_key_file(const std::filesystem::path& cluster_directory);
[[nodiscard]] std::filesystem::path get_settings_file(
    const std::filesystem::path& cluster_directory);

// The other functions throw std::runtime_error that names the invalid value or file.

[[nodiscard]] BucketAddress parse_bucket_url(const std::string& url);
void validate_settings(const BucketSettings& settings);

[[nodiscard]] std::string generate_encryption_key();
// The file has 64 hexadecimal digits.
[[nodiscard]] std::string load_encryption_key(const std::filesystem::path& file);

// Returns no value without bucket.toml.
[[nodiscard]] std::optional<BucketSettings> load_settings(
    const std::filesystem::path& cluster_directory);
// Replaces bucket.toml. Refuses to replace another key, which may be the only copy.
void save_settings(const std::filesystem::path& cluster_directory, const BucketSettings& settings);

}  // namespace nimbara::bucket
