// The file login.toml of a cluster directory. docs/operations/login.md describes its keys.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/time.h"

namespace nimbara::login {

using RoleNames = std::set<std::string>;  // Keys of ProviderSettings::roles.

struct RoleSettings {
  std::string id;  // As the provider names the role.
  bool admits = false;
  std::optional<std::int32_t> priority;
  bool has_reserved_slot = false;
  nlohmann::json claims = nlohmann::json::object();
};

struct ProviderSettings {
  enum class Type : std::uint8_t { discord, oidc };

  // Returns whether the provider is asked about a user again after the login.
  [[nodiscard]] bool has_role_checks() const { return !roles.empty() || !guild_id.empty(); }
  // `ids` is one id or an array of them. Those that no role has are ignored.
  [[nodiscard]] RoleNames find_role_names(const nlohmann::json& ids) const;
  [[nodiscard]] bool is_admitted(const std::optional<RoleNames>& names) const;
  // Returns the claims that the roles give a token.
  [[nodiscard]] nlohmann::json make_claims(const RoleNames& names) const;

  std::string name;  // An account is "NAME:SUBJECT".
  Type type = Type::discord;
  std::string url;
  std::string client_id;
  std::string client_secret;
  std::string guild_id;                       // Discord only.
  std::string bot_token;                      // Likewise.
  std::vector<std::string> scopes;            // OpenID Connect only.
  std::vector<std::string> roles_claim_path;  // Likewise.
  std::map<std::string, RoleSettings> roles;
};

struct Configuration {
  std::string url;  // Without a final slash.
  std::string listen_address;
  std::vector<std::string> page_urls;
  Duration token_lifetime = 30s;
  Duration role_check_interval = 15s;
  std::string console_url;  // Empty: the console of the cluster directory.
  std::string console_token;
  std::vector<ProviderSettings> providers;
};

[[nodiscard]] inline std::filesystem::path get_configuration_file(
    const std::filesystem::path& cluster_directory) {
  return cluster_directory / "login.toml";
}

// Throws std::runtime_error that lists every error with its line.
[[nodiscard]] Configuration load_configuration(const std::filesystem::path& cluster_directory);

}  // namespace nimbara::login
