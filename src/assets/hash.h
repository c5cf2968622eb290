// The SHA-256 hashes that name assets and their chunks.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace nimbara::assets {

using Hash = std::array<std::uint8_t, 32>;

[[nodiscard]] Hash compute_hash(std::string_view bytes);
// Returns 64 lowercase hexadecimal digits.
[[nodiscard]] std::string format_hash(const Hash& hash);

// These convert to and from a Protobuf field. A field of another size gives a hash of zeros, which
// no chunk has.
[[nodiscard]] std::string encode_hash(const Hash& hash);
[[nodiscard]] Hash decode_hash(std::string_view field);

}  // namespace nimbara::assets
