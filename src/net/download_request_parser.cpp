#include "net/download_request_parser.h"

#include <boost/beast/http/rfc7230.hpp>
#include <charconv>

namespace nimbara::net {
namespace {

namespace http = boost::beast::http;

// A malformed escape stays as it is.
std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    const char* digits = text.data() + offset + 1;
    std::uint8_t byte = 0;
    const bool is_escape = text[offset] == '%' && offset + 2 < text.size() &&
                           std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2;
    decoded += is_escape ? static_cast<char>(byte) : text[offset];
    offset += is_escape ? 2 : 0;
  }
  return decoded;
}

bool accepts_gzip(boost::beast::string_view accept_encoding) {
  for (const auto& [coding, parameters] : http::ext_list(accept_encoding)) {
    if (!boost::beast::iequals(coding, "gzip")) continue;
    for (const auto& [name, value] : parameters) {
      if (name == "q") return value.find_first_not_of("0.") != std::string_view::npos;
    }
    return true;
  }
  return false;
}

}  // namespace

std::optional<DownloadRequest> parse_download_request(
    const http::request<http::empty_body>& request) {
  const bool is_head_request = request.method() == http::verb::head;
  if ((request.method() != http::verb::get && !is_head_request) ||
      request.count(http::field::upgrade) > 0)
    return std::nullopt;
  const std::string_view target = request.target();
  const std::size_t query_offset = std::min(target.find('?'), target.size());
  const std::string path = decode_percent_escapes(target.substr(0, query_offset));
  const auto contains = [&](std::string_view text) { return path.find(text) != std::string::npos; };
  const bool is_level_request =
      path.substr(0, path.rfind('/') + 1).ends_with("/levels/") && !contains("/play/files/");
  if (!is_level_request && path != "/" && !path.ends_with("/play") && !contains("/play/"))
    return std::nullopt;
  return DownloadRequest{
      .path = path,
      .query = std::string(target.substr(query_offset)),
      .is_head_request = is_head_request,
      .is_level_request = is_level_request,
      .accepts_gzip = accepts_gzip(request[http::field::accept_encoding]),
      .keeps_connection = !is_level_request && request.version() == 11 && request.keep_alive()};
}

}  // namespace nimbara::net
