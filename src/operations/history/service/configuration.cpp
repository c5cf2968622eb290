#include "operations/history/service/configuration.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>

#include "core/toml_document.h"
#include "net/files.h"
#include "net/secret_text.h"
#include "operations/history/database/queries.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/configuration_values.h"
#include "operations/history/service/webhook_client.h"

namespace nimbara::history {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_webhook_count = 32;
constexpr std::size_t min_secret_byte_count = 16;

std::vector<std::string> read_names(const toml::node& node) {
  const toml::array* array = node.as_array();
  if (array == nullptr || array->empty() || array->size() > max_feed_name_count) {
    throw std::invalid_argument(
        fmt::format("expected an array of 1 to {} event names", max_feed_name_count));
  }
  std::vector<std::string> names;
  for (const toml::node& element : *array) names.push_back(read_string(element));
  return names;
}

std::string read_secret(const fs::path& file) {
  std::string secret = net::parse_secret(net::read_file(file), file.string());
  if (secret.size() < min_secret_byte_count) {
    throw std::invalid_argument(fmt::format("{} has {} bytes; expected at least {}", file.string(),
                                            secret.size(), min_secret_byte_count));
  }
  return secret;
}

WebhookFormat read_format(const toml::node& node) {
  const std::string name = read_string(node);
  if (name == "json") return WebhookFormat::json;
  if (name == "discord") return WebhookFormat::discord;
  throw std::invalid_argument(R"(expected "json" or "discord")");
}

void read_history_table(const toml::node& node, Configuration& configuration) {
  read_table(node, "history", [&](std::string_view key, const toml::node& value) {
    if (key == "movement_duration") {
      configuration.retention.movement_duration = parse_duration(read_string(value));
    } else if (key == "movement_size") {
      configuration.retention.movement_byte_count = read_size(value);
    } else if (key == "event_size") {
      configuration.retention.event_byte_count = read_size(value);
    } else if (key == "player_event_size") {
      configuration.retention.player_event_byte_count = read_size(value);
    } else if (key == "checkpoint_interval") {
      configuration.checkpoint_interval_byte_count = read_size(value);
    } else {
      return false;
    }
    return true;
  });
}

WebhookOptions read_webhook(const toml::node& node, const fs::path& directory) {
  WebhookOptions webhook;
  std::optional<WebhookFormat> format;
  read_table(node, "webhooks", [&](std::string_view key, const toml::node& value) {
    if (key == "name") {
      webhook.name = read_string(value);
      if (constexpr std::size_t max_byte_count = 256; webhook.name.size() > max_byte_count)
        throw std::invalid_argument(fmt::format("expected at most {} bytes", max_byte_count));
    } else if (key == "url") {
      webhook.url = read_string(value);
      check_webhook_url(webhook.url);
    } else if (key == "format") {
      format = read_format(value);
    } else if (key == "secret_file") {
      webhook.secret = read_secret(directory / read_string(value));
    } else if (key == "events") {
      webhook.event_names = read_names(value);
    } else if (key == "includes_private_text") {
      if (!value.is_boolean()) throw std::invalid_argument("expected true or false");
      webhook.includes_private_text = value.value_or(false);
    } else if (key == "authority_file") {
      webhook.authority_file = fs::canonical(directory / read_string(value));
    } else {
      return false;
    }
    return true;
  });
  webhook.format = format.value_or(get_default_format(webhook.url));
  const bool needs_secret = webhook.format == WebhookFormat::json;
  if (webhook.name.empty() || webhook.url.empty() || (needs_secret && webhook.secret.empty()) ||
      webhook.event_names.empty()) {
    throw std::runtime_error(fmt::format("line {}: a webhook needs name, url{} and events",
                                         node.source().begin.line,
                                         needs_secret ? ", secret_file" : ""));
  }
  return webhook;
}

Configuration parse_configuration(const toml::table& root, const fs::path& directory) {
  Configuration configuration;
  if (const toml::node* node = root.get("history")) read_history_table(*node, configuration);
  const toml::node* webhooks = root.get("webhooks");
  if (webhooks == nullptr) return configuration;
  if (!webhooks->is_array() || webhooks->as_array()->size() > max_webhook_count) {
    throw std::runtime_error(fmt::format("line {}: expected up to {} tables, each as [[webhooks]]",
                                         webhooks->source().begin.line, max_webhook_count));
  }
  for (const toml::node& node : *webhooks->as_array()) {
    WebhookOptions webhook = read_webhook(node, directory);
    if (std::ranges::count(configuration.webhooks, webhook.name, &WebhookOptions::name) != 0) {
      throw std::runtime_error(fmt::format("line {}: two webhooks have the name \"{}\"",
                                           node.source().begin.line, webhook.name));
    }
    configuration.webhooks.push_back(std::move(webhook));
  }
  return configuration;
}

}  // namespace

Configuration load_configuration(const fs::path& file) {
  const std::string text = net::read_file(file);
  try {
    return parse_configuration(parse_toml_document(text), file.parent_path());
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(fmt::format("{}: line {}: {}", file.string(),
                                         error.source().begin.line, error.description()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace nimbara::history
