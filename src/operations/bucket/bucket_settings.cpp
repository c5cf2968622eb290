#include "operations/bucket/bucket_settings.h"

#include <fmt/core.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <sstream>

#include "core/toml_document.h"
#include "http/url.h"
#include "net/files.h"
#include "net/openssl.h"
#include "net/secret_text.h"
#include "operations/history/service/configuration_values.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"

namespace nimbara::bucket {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t key_byte_count = 32;
constexpr std::size_t max_bucket_name_length = 63;
constexpr std::size_t max_prefix_byte_count = 512;
constexpr unsigned private_file_mode = 0600;

// The keys of bucket.toml.
constexpr std::array<std::pair<std::string_view, std::string BucketSettings::*>, 5> setting_fields{
    {{"url", &BucketSettings::url},
     {"endpoint", &BucketSettings::endpoint},
     {"region", &BucketSettings::region},
     {"access_key_id", &BucketSettings::access_key_id},
     {"secret_access_key", &BucketSettings::secret_access_key}}};

bool is_plain_name(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.' || character == '_';
  });
}

BucketSettings parse_settings(std::string_view text) {
  BucketSettings settings;
  history::read_table(parse_toml_document(text), "bucket",
                      [&](std::string_view key, const toml::node& value) {
                        for (const auto& [name, field] : setting_fields) {
                          if (name != key) continue;
                          settings.*field = history::read_string(value);
                          return true;
                        }
                        return false;
                      });
  validate_settings(settings);
  return settings;
}

}  // namespace

fs::path get_key_file(const fs::path& cluster_directory) {
  return cluster_directory / "credentials" / "backup" / "key";
}

fs::path get_settings_file(const fs::path& cluster_directory) {
  return cluster_directory / "credentials" / "backup" / "bucket.toml";
}

BucketAddress parse_bucket_url(const std::string& url) {
  const auto is_slash = [](char character) { return character == '/'; };
  std::vector<std::string> segments;
  if (is_bucket_url(url)) {
    boost::split(segments, boost::trim_right_copy_if(url.substr(5), is_slash), is_slash);
  }
  // libcurl and some servers normalize such segments.
  const auto is_ambiguous = [](const std::string& segment) {
    return segment.empty() || segment == "." || segment == "..";
  };
  if (segments.empty() || std::ranges::any_of(segments, is_ambiguous) ||
      !is_plain_name(segments.front()) || segments.front().size() > max_bucket_name_length ||
      url.size() > max_prefix_byte_count) {
    throw std::runtime_error(fmt::format(
        R"(the bucket's URL is "{}"; expected s3://BUCKET[/PREFIX] of up to {} bytes, without an )"
        R"(empty, "." or ".." segment)",
        url, max_prefix_byte_count));
  }
  BucketAddress address{segments.front()};
  for (std::size_t index = 1; index < segments.size(); ++index)
    address.prefix += segments[index] + '/';
  return address;
}

void validate_settings(const BucketSettings& settings) {
  std::ignore = parse_bucket_url(settings.url);
  const std::optional<UrlParts> endpoint = parse_url(settings.endpoint);
  if (!endpoint || endpoint->path != "/" ||
      settings.endpoint.find_first_of("?#@") != std::string::npos) {
    throw std::runtime_error(
        fmt::format(R"(the endpoint is "{}"; expected http[s]://HOST[:PORT])", settings.endpoint));
  }
  if (!is_plain_name(settings.region)) {
    throw std::runtime_error(
        fmt::format(R"(the region is "{}"; expected a name such as us-east-1)", settings.region));
  }
  for (const std::string& text : {settings.access_key_id, settings.secret_access_key}) {
    if (text.empty() || !std::ranges::all_of(text, is_visible_ascii)) {
      throw std::runtime_error(
          "the access key's id and secret must both be visible ASCII, without spaces");
    }
  }
}

std::string generate_encryption_key() {
  return boost::algorithm::unhex(net::draw_random_hex(key_byte_count));
}

std::string load_encryption_key(const fs::path& file) {
  const std::string text = net::parse_secret(net::read_file(file), file.string());
  if (text.size() != 2 * key_byte_count || !boost::all(text, boost::is_xdigit())) {
    throw std::runtime_error(fmt::format("{} is not a backup key; expected {} hexadecimal digits",
                                         file.string(), 2 * key_byte_count));
  }
  return boost::algorithm::unhex(text);
}

std::optional<BucketSettings> load_settings(const fs::path& cluster_directory) {
  const fs::path file = get_settings_file(cluster_directory);
  if (!fs::exists(file)) return std::nullopt;
  const std::string text = net::read_file(file);
  BucketSettings settings;
  try {
    settings = parse_settings(text);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(fmt::format("{}: line {}: {}", file.string(),
                                         error.source().begin.line, error.description()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
  settings.encryption_key = load_encryption_key(get_key_file(cluster_directory));
  return settings;
}

void save_settings(const fs::path& cluster_directory, const BucketSettings& settings) {
  const fs::path key_file = get_key_file(cluster_directory);
  if (!fs::exists(key_file)) {
    net::write_new_file(key_file, boost::algorithm::hex_lower(settings.encryption_key) + '\n',
                        private_file_mode);
  } else if (load_encryption_key(key_file) != settings.encryption_key) {
    throw std::runtime_error(key_file.string() +
                             " is another key, which earlier backups need; move it away first");
  }
  fs::permissions(key_file.parent_path(), fs::perms::owner_all);
  toml::table table;
  for (const auto& [name, field] : setting_fields) table.insert(name, settings.*field);
  std::ostringstream text;
  text << "# The bucket of the continuous backup, which rereads this file.\n" << table << '\n';
  const fs::path file = get_settings_file(cluster_directory);
  const fs::path temporary_file = storage::make_temporary_path(file);
  fs::remove(temporary_file);
  net::write_new_file(temporary_file, text.str(), private_file_mode);
  fs::rename(temporary_file, file);
  storage::PosixFileSystem().sync_directory(file.parent_path());
}

}  // namespace nimbara::bucket
