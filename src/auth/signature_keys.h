// The asymmetric keys of JSON Web Signatures. Any thread may use a key, and copies share it.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace nimbara {

// The type of the key decides the algorithm. A token's header never does.
class PublicKey {
 public:
  // Returns no value unless `key` is Ed25519, P-256, or RSA with at least 2,048 bits.
  [[nodiscard]] static std::optional<PublicKey> adopt_key(EVP_PKEY* key);
  // Reads one key of RFC 7517. Returns no value for an unsupported or malformed one.
  [[nodiscard]] static std::optional<PublicKey> parse_jwk(const nlohmann::json& jwk);

  [[nodiscard]] std::string_view get_algorithm() const { return algorithm_; }
  // Returns whether the text after the last dot of `token` is a signature of the text before it.
  [[nodiscard]] bool has_signed(std::string_view token) const;
  [[nodiscard]] std::string format_pem() const;

 private:
  PublicKey(std::shared_ptr<EVP_PKEY> key, std::string_view algorithm)
      : key_(std::move(key)), algorithm_(algorithm) {}

  std::shared_ptr<EVP_PKEY> key_;
  std::string_view algorithm_;  // "EdDSA", "ES256" or "RS256".
};

using PublicKeys = std::vector<PublicKey>;

// A forged token costs one verification per key.
inline constexpr std::size_t max_token_key_count = 8;

// Throws std::runtime_error unless `pem` has 1 to max_token_key_count supported public keys.
[[nodiscard]] PublicKeys parse_public_keys(const std::string& pem);

// An Ed25519 private key. The functions throw std::runtime_error.
class SigningKey {
 public:
  [[nodiscard]] static std::string generate_pem();

  explicit SigningKey(const std::string& pem);

  // Returns a JSON Web Token whose payload is `claims_json`.
  [[nodiscard]] std::string sign_claims(std::string_view claims_json) const;
  [[nodiscard]] PublicKey get_public_key() const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
};

}  // namespace nimbara
