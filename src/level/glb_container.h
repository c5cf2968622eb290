// The binary container of glTF: a header, a JSON chunk and an optional binary chunk.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace nimbara::level {

struct GlbContents {
  std::string_view json;
  std::string_view binary;
};

[[nodiscard]] bool has_glb_magic(std::string_view bytes);

// Returns views of `bytes`. Throws std::runtime_error if the container is damaged.
[[nodiscard]] GlbContents decode_glb(std::string_view bytes);

[[nodiscard]] constexpr std::size_t align_byte_count(std::size_t byte_count) {
  return (byte_count + 3) / 4 * 4;
}

// The binary chunk is the concatenation of `binary_parts`, each padded as by align_byte_count.
// Throws std::runtime_error if the result would exceed max_level_byte_count.
[[nodiscard]] std::string encode_glb(std::string_view json,
                                     std::span<const std::string_view> binary_parts);

}  // namespace nimbara::level
