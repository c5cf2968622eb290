#include "level/uri.h"

#include <algorithm>
#include <boost/beast/core/detail/base64.hpp>
#include <charconv>
#include <filesystem>

#include "level/limits.h"

namespace nimbara::level {

std::optional<std::string> decode_data_uri(const JsonElement& uri) {
  std::string_view text = uri.get_string();
  if (!text.starts_with("data:")) return std::nullopt;
  const std::string_view header = text.substr(0, text.find(',') + 1);
  if (!header.ends_with(";base64,")) uri.throw_error("the data URI lacks \";base64,\"");
  text.remove_prefix(header.size());
  while (text.ends_with('=')) text.remove_suffix(1);
  std::string bytes(text.size() / 4 * 3 + 2, '\0');
  const auto [written_count, read_count] =
      boost::beast::detail::base64::decode(bytes.data(), text.data(), text.size());
  if (read_count != text.size()) {
    uri.throw_error(fmt::format("invalid Base64 at offset {} of the data", read_count));
  }
  bytes.resize(written_count);
  return bytes;
}

std::string decode_relative_uri(const JsonElement& uri) {
  const std::string& text = uri.get_string();
  check_limit("a file URI's byte count", text.size(), max_name_byte_count);
  std::string path;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    // Some exporters do not encode names, so a malformed escape is literal text.
    unsigned char byte = 0;
    const char* digits = text.data() + offset + 1;
    const bool is_escape = text[offset] == '%' && offset + 2 < text.size() &&
                           std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2;
    path += is_escape ? static_cast<char>(byte) : text[offset];
    if (is_escape) offset += 2;
  }
  std::ranges::replace(path, '\\', '/');
  const bool has_scheme = text.find(':') < text.find('/');
  if (has_scheme || path.starts_with('/') || path.find('\0') != std::string::npos) {
    uri.throw_error("expected a relative path or a data URI, found " + quote_text(text));
  }
  return std::filesystem::path(path).lexically_normal();
}

}  // namespace nimbara::level
