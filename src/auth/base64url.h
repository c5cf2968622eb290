// The Base64 variant of JSON Web Tokens and of URLs: RFC 4648, section 5, without padding.
#pragma once

#include <string>
#include <string_view>

namespace nimbara {

[[nodiscard]] std::string encode_base64url(std::string_view bytes);
// Returns "" if `text` has a byte outside ASCII.
[[nodiscard]] std::string decode_base64url(std::string_view text);

}  // namespace nimbara
