// SHA-256, and authenticated encryption with AES-256-GCM.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace nimbara {

[[nodiscard]] std::string compute_sha256(std::string_view bytes);

// Returns a random 12-byte nonce, the ciphertext and a 16-byte tag. `key` has 32 bytes.
[[nodiscard]] std::string encrypt_message(std::string_view key, std::string_view associated_data,
                                          std::string_view plaintext);
// Returns no value unless encrypt_message has made `message` with this key and associated data.
[[nodiscard]] std::optional<std::string> decrypt_message(std::string_view key,
                                                         std::string_view associated_data,
                                                         std::string message);

}  // namespace nimbara
