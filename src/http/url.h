// URLs and forms of outgoing requests.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace nimbara {

using FormFields = std::vector<std::pair<std::string, std::string>>;

[[nodiscard]] inline bool is_visible_ascii(char character) {
  return character > ' ' && character <= '~';
}

struct UrlParts {
  bool is_secure = false;  // It is https://, or its host is on loopback.
  std::string path;
};

// Returns no value unless `url` is an http:// or https:// URL of visible ASCII.
[[nodiscard]] std::optional<UrlParts> parse_url(const std::string& url);
[[nodiscard]] std::string encode_url_component(std::string_view text);
[[nodiscard]] std::string encode_form(const FormFields& fields);
[[nodiscard]] std::string append_query(const std::string& url, const FormFields& fields);

}  // namespace nimbara
