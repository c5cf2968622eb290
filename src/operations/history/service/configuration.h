// The [history] and [[webhooks]] tables of cluster.toml, and the files of a history directory.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/time.h"

namespace nimbara::history {

// The name of the service's LogCursor.
inline constexpr auto log_reader_name = "history";

struct Retention {
  Duration movement_duration = 24h * 7;
  std::int64_t movement_byte_count = std::int64_t{2} << 30U;
  std::int64_t event_byte_count = std::int64_t{8} << 30U;
  // Limits the size of one player's events with one name, and of the script errors that no player
  // causes.
  std::int64_t player_event_byte_count = std::int64_t{64} << 20U;
};

enum class WebhookFormat : std::uint8_t { json, discord };

struct WebhookOptions {
  std::string name;  // Identifies the saved cursor.
  std::string url;
  WebhookFormat format = WebhookFormat::json;
  std::string secret;                    // Empty: requests are not signed.
  std::vector<std::string> event_names;  // As FeedQuery::names.
  std::filesystem::path authority_file;  // Trusted certificates; empty for the system's.
  bool includes_private_text = false;    // See FeedQuery::omits_private_text.
};

struct Configuration {
  Retention retention;
  // Bytes of records between two saved states of a shard. A restart reads that much log again.
  std::uint64_t checkpoint_interval_byte_count = std::uint64_t{64} << 20U;
  std::vector<WebhookOptions> webhooks;
};

// Ignores the file's other top-level keys. Paths in it are relative to its directory. Throws
// std::runtime_error that names the file, the line and the cause.
[[nodiscard]] Configuration load_configuration(const std::filesystem::path& file);

[[nodiscard]] inline std::filesystem::path get_history_directory(
    const std::filesystem::path& cluster_directory) {
  return cluster_directory / "history";
}

[[nodiscard]] inline std::filesystem::path get_database_file(
    const std::filesystem::path& history_directory) {
  return history_directory / "history.sqlite";
}

}  // namespace nimbara::history
