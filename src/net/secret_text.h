// The key that a secret's file defines.
#pragma once

#include <string>
#include <string_view>

namespace nimbara::net {

// Returns `contents` without a UTF-8 byte order mark and the surrounding whitespace. Random bytes
// are valid too. Throws std::runtime_error, which names `source_name`, for UTF-16 or UTF-32 text,
// since a signer may use either its bytes or its characters.
[[nodiscard]] std::string parse_secret(std::string_view contents, std::string_view source_name);

}  // namespace nimbara::net
