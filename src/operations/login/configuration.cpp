#include "operations/login/configuration.h"

#include <fmt/core.h>

#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "core/toml_document.h"
#include "net/address.h"
#include "net/files.h"
#include "operations/login/http_client.h"
#include "world/section.h"

namespace nimbara::login {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using world::Section;

constexpr std::size_t max_setting_byte_count = 512;
constexpr std::size_t max_provider_name_byte_count = 32;
// A token has at most 4,096 bytes in Base64, with its account, name and signature.
constexpr std::size_t max_claims_byte_count = 2'000;
constexpr std::array reserved_claim_names{
    "aud", "exp", "nbf", "sub", "name", "priority", "privileged", "reserved_slot", "service"};

std::string read_required_text(Section& section, std::string_view key) {
  section.require_key(key);
  const std::optional<std::string> text = section.read_text(key, max_setting_byte_count);
  if (text && text->empty()) section.report(key, "is empty");
  return text.value_or("");
}

std::vector<std::string> read_text_array(Section& section, std::string_view key) {
  std::vector<std::string> texts;
  const toml::node* node = section.find_node(key);
  if (node == nullptr) return texts;
  if (!node->is_array() || !node->is_homogeneous<std::string>()) {
    section.report(key, "must be an array of at least one string");
    return texts;
  }
  for (const toml::node& element : *node->as_array()) texts.push_back(element.as_string()->get());
  return texts;
}

// `carries_secrets` refuses http:// beyond loopback.
void check_url(Section& section, std::string_view key, const std::string& url,
               bool carries_secrets) {
  if (url.empty()) return;
  const std::optional<UrlParts> parts = parse_url(url);
  if (!parts || url.find_first_of("?#") != std::string::npos) {
    section.report(key, fmt::format("has \"{}\"; expected https://HOST[:PORT][/PATH]", url));
  } else if (carries_secrets && !parts->is_secure) {
    section.report(key, fmt::format("has \"{}\"; beyond loopback it needs https://", url));
  }
}

std::string read_url(Section& section, bool carries_secrets) {
  std::string url = read_required_text(section, "url");
  check_url(section, "url", url, carries_secrets);
  return url;
}

std::string read_secret_file(Section& section, std::string_view key, const fs::path& directory) {
  const std::string name = read_required_text(section, key);
  if (name.empty()) return {};
  try {
    std::string secret = boost::trim_copy(net::read_file(directory / name));
    if (!secret.empty() && std::ranges::all_of(secret, is_visible_ascii)) return secret;
    section.report(key, fmt::format("names {}, which must have one word of ASCII", name));
  } catch (const std::runtime_error& error) {
    section.report(key, fmt::format("names an unreadable file: {}", error.what()));
  }
  return {};
}

void check_discord_id(Section& section, std::string_view key, const std::string& id) {
  if (id.find_first_not_of("0123456789") != std::string::npos)
    section.report(key, fmt::format("is \"{}\"; expected the digits of a Discord id", id));
}

json read_role_claims(Section& section) {
  section.accept_unknown_keys();
  for (const char* name : reserved_claim_names) {
    if (section.get_table().contains(name))
      section.report(name, "is a claim that a role's `claims` can't set");
  }
  std::ostringstream text;
  text << toml::json_formatter(section.get_table());
  json claims = json::parse(text.str(), nullptr, /*allow_exceptions=*/false);
  if (claims.is_object()) return claims;
  section.report("", "has a value that JSON can't represent");
  return json::object();
}

RoleSettings read_role(Section& section, ProviderSettings::Type type) {
  RoleSettings role{.id = read_required_text(section, "id"),
                    .admits = section.read_boolean("admits").value_or(false),
                    .priority = section.read_integer("priority", {-1'000'000'000, 1'000'000'000}),
                    .has_reserved_slot = section.read_boolean("reserved_slot").value_or(false)};
  if (type == ProviderSettings::Type::discord) check_discord_id(section, "id", role.id);
  section.visit_table("claims", [&](Section& claims) { role.claims = read_role_claims(claims); });
  return role;
}

void read_discord_keys(Section& section, const fs::path& directory, ProviderSettings& provider) {
  boost::trim_right_if(provider.url, [](char character) { return character == '/'; });
  if (provider.roles.empty() && !section.get_table().contains("guild_id")) return;
  provider.guild_id = read_required_text(section, "guild_id");
  check_discord_id(section, "guild_id", provider.guild_id);
  provider.bot_token = read_secret_file(section, "bot_token_file", directory);
}

void read_oidc_keys(Section& section, ProviderSettings& provider) {
  provider.scopes = read_text_array(section, "scopes");
  if (provider.scopes.empty()) provider.scopes = {"profile"};
  if (!provider.roles.empty()) section.require_key("roles_claim");
  const toml::node* claim = section.find_node("roles_claim");
  provider.roles_claim_path = claim != nullptr && claim->is_string()
                                  ? std::vector{claim->as_string()->get()}
                                  : read_text_array(section, "roles_claim");
}

ProviderSettings read_provider(Section& section, const fs::path& directory) {
  ProviderSettings provider{.name = section.get_name()};
  if (provider.name.empty() || provider.name.size() > max_provider_name_byte_count ||
      provider.name == "console" ||
      provider.name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") !=
          std::string::npos) {
    section.report("", fmt::format("needs a name of 1 to {} lower-case letters, digits and "
                                   "underscores, other than \"console\"",
                                   max_provider_name_byte_count));
  }
  section.require_key("type");
  const auto type = section.read_choice("type", "type", {"discord", "oidc"});
  if (!type) {
    section.accept_unknown_keys();
    return provider;
  }
  provider.type = static_cast<ProviderSettings::Type>(*type);
  provider.url = read_url(section, /*carries_secrets=*/true);
  provider.client_id = read_required_text(section, "client_id");
  provider.client_secret = read_secret_file(section, "client_secret_file", directory);
  std::size_t claims_byte_count = 0;
  section.visit_named_tables("roles", [&](Section& role) {
    const RoleSettings& settings = provider.roles[role.get_name()] = read_role(role, provider.type);
    claims_byte_count += settings.claims.empty() ? 0 : settings.claims.dump().size();
  });
  if (claims_byte_count > max_claims_byte_count) {
    section.report("roles", fmt::format("has claims of {} bytes as JSON; the limit is {}",
                                        claims_byte_count, max_claims_byte_count));
  }
  provider.type == ProviderSettings::Type::discord ? read_discord_keys(section, directory, provider)
                                                   : read_oidc_keys(section, provider);
  return provider;
}

Configuration read_configuration(Section& root, const fs::path& directory) {
  Configuration configuration{.url = read_url(root, /*carries_secrets=*/false),
                              .listen_address = read_required_text(root, "listen_address"),
                              .page_urls = read_text_array(root, "page_urls")};
  boost::trim_right_if(configuration.url, [](char character) { return character == '/'; });
  try {
    if (!configuration.listen_address.empty())
      std::ignore = net::parse_address(configuration.listen_address);
  } catch (const std::runtime_error& error) {
    root.report("listen_address", fmt::format("is not HOST:PORT: {}", error.what()));
  }
  for (const std::string& url : configuration.page_urls)
    check_url(root, "page_urls", url, /*carries_secrets=*/false);
  if (const auto seconds = root.read_integer("token_lifetime_s", {2, 600}))
    configuration.token_lifetime = std::chrono::seconds(*seconds);
  if (const auto seconds = root.read_integer("role_check_interval_s", {1, 600}))
    configuration.role_check_interval = std::chrono::seconds(*seconds);
  root.visit_table("console", [&](Section& console) {
    configuration.console_url = read_url(console, /*carries_secrets=*/true);
    configuration.console_token = read_secret_file(console, "token_file", directory);
  });
  root.visit_named_tables("providers", [&](Section& provider) {
    configuration.providers.push_back(read_provider(provider, directory));
  });
  if (configuration.providers.empty()) root.report("", "needs a table [providers.NAME]");
  root.report_unknown_keys();
  return configuration;
}

}  // namespace

RoleNames ProviderSettings::find_role_names(const json& ids) const {
  RoleNames names;
  for (const auto& [role_name, role] : roles) {
    // The iterators of a JSON string visit that one value.
    if (!ids.is_object() && std::find(ids.begin(), ids.end(), json(role.id)) != ids.end())
      names.insert(role_name);
  }
  return names;
}

bool ProviderSettings::is_admitted(const std::optional<RoleNames>& names) const {
  if (!names) return false;
  bool needs_role = false;
  for (const auto& [role_name, role] : roles) {
    if (role.admits && names->contains(role_name)) return true;
    needs_role |= role.admits;
  }
  return !needs_role;
}

json ProviderSettings::make_claims(const RoleNames& names) const {
  std::vector<const RoleSettings*> held_roles;
  for (const auto& [role_name, role] : roles) {
    if (names.contains(role_name)) held_roles.push_back(&role);
  }
  std::ranges::stable_sort(held_roles, {}, &RoleSettings::priority);
  json claims = json::object();
  for (const RoleSettings* role : held_roles) {
    claims.update(role->claims);
    if (role->priority) claims["priority"] = *role->priority;
    if (role->has_reserved_slot) claims["reserved_slot"] = true;
  }
  return claims;
}

Configuration load_configuration(const fs::path& cluster_directory) {
  const std::string file = get_configuration_file(cluster_directory);
  std::vector<world::ValidationError> errors;
  try {
    const toml::table table = parse_toml_document(net::read_file(file));
    Section root(table, file, errors);
    Configuration configuration = read_configuration(root, cluster_directory);
    if (errors.empty()) return configuration;
  } catch (const toml::parse_error& error) {
    errors.push_back({file, error.source().begin.line, std::string(error.description())});
  }
  throw std::runtime_error(world::format_errors("the login settings", std::move(errors)));
}

}  // namespace nimbara::login
