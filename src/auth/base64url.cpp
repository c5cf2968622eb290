#include "auth/base64url.h"

#include <algorithm>
#include <jwt/base64.hpp>

namespace nimbara {

std::string encode_base64url(std::string_view bytes) {
  std::string text = jwt::base64_encode(bytes.data(), bytes.size());
  text.resize(jwt::base64_uri_encode(text.data(), text.size()));
  return text;
}

std::string decode_base64url(std::string_view text) {
  // The library's decoder reads outside its table for any other byte.
  if (std::ranges::any_of(text, [](unsigned char byte) { return byte >= 0x80; })) return {};
  return jwt::base64_uri_decode(text.data(), text.size());
}

}  // namespace nimbara
