// The integers, checksums and envelope that all stored files share. See docs/internals/storage.md.
#pragma once

#include <bit>
#include <string>
#include <string_view>

#include "storage/file_system.h"

namespace nimbara::storage {

static_assert(std::endian::native == std::endian::little, "stored integers are little-endian");

inline constexpr std::uint32_t format_version = 1;
inline constexpr std::size_t envelope_byte_count = 24;  // In addition to the body.

template <typename Integer>
void append_integer(std::string& bytes, Integer value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// Removes the integer from the front of `bytes`. Throws DamageError if `bytes` is too short.
template <typename Integer>
[[nodiscard]] Integer take_integer(std::string_view& bytes) {
  Integer value{};
  if (bytes.size() < sizeof value) throw DamageError("stored data ends inside an integer");
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  bytes.remove_prefix(sizeof value);
  return value;
}

// Returns the CRC-32C of the concatenation of `bytes` to the data whose CRC-32C is
// `prefix_checksum`.
[[nodiscard]] std::uint32_t compute_checksum(std::string_view bytes,
                                             std::uint32_t prefix_checksum = 0);

// Returns `magic` (8 bytes), the format version, the length of the body, the body and a checksum.
[[nodiscard]] std::string encode_envelope(std::string_view magic, std::string_view body);

// The bytes before and after a part of an envelope that is too large to copy.
struct EnvelopeFraming {
  std::string header;
  std::string trailer;
};
// The body is `body_prefix`, which the header includes, followed by `body_suffix`.
[[nodiscard]] EnvelopeFraming frame_envelope(std::string_view magic, std::string_view body_prefix,
                                             std::string_view body_suffix);

// Returns the body. Throws DamageError, or std::runtime_error for an intact envelope of another
// format version. `source_name` goes into the message.
[[nodiscard]] std::string_view decode_envelope(std::string_view magic, std::string_view bytes,
                                               std::string_view source_name);

}  // namespace nimbara::storage
