// The login service's keys in a cluster directory. The functions throw std::runtime_error.
//
//   credentials/login/signing_key.pem       signs tokens
//   credentials/login/next_signing_key.pem  its successor, during a rotation
//   credentials/login/sealing_key           encrypts what browsers keep for the service
//   credentials/gateway/token_keys.pem      the public keys that gateways accept
#pragma once

#include <filesystem>

#include "auth/signature_keys.h"

namespace nimbara::login {

class KeyFiles {
 public:
  explicit KeyFiles(const std::filesystem::path& cluster_directory);

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const std::filesystem::path& get_public_key_file() const { return public_file_; }
  [[nodiscard]] bool has_signing_key() const;
  [[nodiscard]] SigningKey load_signing_key() const;
  [[nodiscard]] std::string load_sealing_key() const;

  // Creates the signing key, or else the next one unless it exists, and publishes it.
  void add_key() const;
  // Makes the next key the signing key.
  void activate_key() const;
  // Keeps only the public keys of those two.
  void prune_public_keys() const;

 private:
  std::filesystem::path directory_;
  std::filesystem::path signing_file_;
  std::filesystem::path next_file_;
  std::filesystem::path sealing_file_;
  std::filesystem::path public_file_;
};

}  // namespace nimbara::login
