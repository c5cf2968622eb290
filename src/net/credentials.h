// The cluster's certificate authority, the certificates of roles and machines, and the player token
// secret.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "core/process.h"

namespace nimbara::net {

inline constexpr std::array certified_roles{Role::replica, Role::simulation, Role::gateway,
                                            Role::administrator, Role::voice};

// The contents of one role's credentials directory. Certificates and the key are in PEM format.
struct Credentials {
  PeerIdentity identity;
  std::string authority_certificate;
  std::string certificate;
  std::string private_key;
  std::string token_secret;  // Empty unless the role is gateway or administrator.
};

// PEM files of a certificate that players' clients or browsers trust, such as Let's Encrypt's.
struct ServerCertificate {
  std::filesystem::path chain_file;
  std::filesystem::path key_file;
};

// Returns the files that a server uses without --tls-certificate.
[[nodiscard]] ServerCertificate get_default_certificate(
    const std::filesystem::path& role_directory);

// Writes a certificate for `hosts`, which are names or IP addresses. A client accepts it only if it
// trusts files.chain_file. Throws std::runtime_error if one of `files` exists.
void write_self_signed_certificate(const ServerCertificate& files,
                                   const std::set<std::string>& hosts);

// Returns "replica", "simulation", "gateway", "administrator", "player" or "voice".
[[nodiscard]] std::string get_role_name(Role role);

// Creates a new authority in `directory`/authority, and a credentials directory for each role but
// player at get_role_directory. Throws std::runtime_error if `directory` has an authority already.
void generate_credentials(const std::filesystem::path& directory);

// Creates the credentials directory of `role`, which has no token secret, unless it exists.
void add_role_credentials(const std::filesystem::path& directory, Role role);

[[nodiscard]] std::filesystem::path get_role_directory(const std::filesystem::path& directory,
                                                       Role role);

// Signs a credential for one machine with the authority in `directory`, and records its name there.
// Throws std::runtime_error if `name` is malformed or was issued before.
[[nodiscard]] Credentials issue_credentials(const std::filesystem::path& directory, Role role,
                                            const std::string& name);
[[nodiscard]] bool is_credential_issued(const std::filesystem::path& directory,
                                        const std::string& name);

// Returns `credentials` with their identity. Throws std::runtime_error if they are malformed or for
// another role.
[[nodiscard]] Credentials check_credentials(Credentials credentials, Role expected_role);

// Throws std::runtime_error if a file is missing or malformed, or is for another role.
[[nodiscard]] Credentials load_credentials(const std::filesystem::path& role_directory,
                                           Role expected_role);

// Throws std::runtime_error if the secret is missing, malformed or too short.
[[nodiscard]] std::string load_token_secret(const std::filesystem::path& role_directory);

// Returns the name of the credential that generate_credentials has made for `role`, unless its
// directory is missing.
[[nodiscard]] std::optional<std::string> find_shared_credential_name(
    const std::filesystem::path& directory, Role role);

}  // namespace nimbara::net
