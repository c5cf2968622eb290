#include "net/secret_text.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <stdexcept>

namespace nimbara::net {

std::string parse_secret(std::string_view contents, std::string_view source_name) {
  // In UTF-16, half of the bytes of ASCII text are zero.
  if (contents.starts_with("\xFF\xFE") || contents.starts_with("\xFE\xFF") ||
      std::ranges::count(contents, '\0') > std::ssize(contents) / 3) {
    throw std::runtime_error(
        fmt::format("{} has the byte order mark or the zero bytes of UTF-16 text; save it as UTF-8",
                    source_name));
  }
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  // The function must be idempotent: it parses a secret once or twice, depending on its source.
  std::string secret = boost::trim_copy(std::string(contents));
  while (secret.starts_with(byte_order_mark))
    secret = boost::trim_left_copy(secret.substr(byte_order_mark.size()));
  return secret;
}

}  // namespace nimbara::net
