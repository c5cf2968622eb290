// Encrypts and authenticates the state that browsers keep, so that any instance can read it.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "auth/cipher.h"
#include "core/time.h"

namespace nimbara::login {

// Thread-safe. A sealed text is the Base64url of a nonce, an AES-256-GCM ciphertext and its tag.
class Sealer {
 public:
  explicit Sealer(std::string_view secret) : key_(compute_sha256(secret)) {}

  [[nodiscard]] std::string seal_value(std::string_view purpose, const nlohmann::json& value,
                                       WallTime expiry_time) const;
  // Returns no value unless this secret has sealed `text` for `purpose`, and `now` precedes its
  // expiry.
  [[nodiscard]] std::optional<nlohmann::json> open_value(std::string_view purpose,
                                                         std::string_view text, WallTime now) const;

 private:
  std::string key_;
};

}  // namespace nimbara::login
