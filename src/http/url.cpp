#include "http/url.h"

#include <fmt/core.h>

#include <algorithm>

#include "http/curl_handle.h"
#include "net/address.h"

namespace nimbara {
namespace {

std::string get_url_part(CURLU* url, CURLUPart part) {
  char* text = nullptr;
  if (load_curl().url_get(url, part, &text, 0) != CURLUE_OK) return {};
  std::string result = text;
  load_curl().free(text);
  return result;
}

}  // namespace

std::optional<UrlParts> parse_url(const std::string& url) try {
  const bool is_https = url.starts_with("https://");
  const CurlPointer<CURLU> parsed(load_curl().url(), load_curl().url_cleanup);
  if ((!is_https && !url.starts_with("http://")) || !std::ranges::all_of(url, is_visible_ascii) ||
      load_curl().url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK) {
    return std::nullopt;
  }
  const net::Address host = net::parse_address(get_url_part(parsed.get(), CURLUPART_HOST) + ":80");
  return UrlParts{is_https || net::is_loopback(host), get_url_part(parsed.get(), CURLUPART_PATH)};
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_unreserved =
        std::isalnum(byte) != 0 || std::string_view("-._~").find(character) != std::string::npos;
    encoded += is_unreserved ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string encode_form(const FormFields& fields) {
  std::string text;
  for (const auto& [name, value] : fields)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, encode_url_component(value));
  return text;
}

std::string append_query(const std::string& url, const FormFields& fields) {
  return url + (url.find('?') == std::string::npos ? '?' : '&') + encode_form(fields);
}

}  // namespace nimbara
