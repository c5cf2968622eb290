// Requests to a provider whose responses have a bounded size and duration.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "core/time.h"
#include "http/url.h"

namespace nimbara::login {

// Returns a discarded value for malformed JSON, and for JSON that nests or branches without bound.
[[nodiscard]] nlohmann::json parse_bounded_json(std::string_view text);
// Returns "" unless `object` has a string of that name.
[[nodiscard]] std::string get_json_text(const nlohmann::json& object, const char* name);

struct ProviderRequest {
  std::string url;
  std::string authorization;  // The value of that header, or empty.
  FormFields form;            // Empty for a GET.
  std::string user_agent = "nimbara";
  std::size_t max_body_byte_count = std::size_t{256} << 10U;
};

struct ProviderResponse {
  // Returns the delay that status 429 or an exhausted rate limit asks for, or zero.
  [[nodiscard]] Duration get_retry_delay() const;
  // Throws LoginError unless the status is 200 and the body has `type`.
  void require_success(nlohmann::json::value_t type = nlohmann::json::value_t::object) const;

  std::string url;
  long status_code = 0;
  std::map<std::string, std::string> headers;  // By name in lower case.
  nlohmann::json body;
};

// Follows no redirect. Throws LoginError for an insecure URL, or without a complete response.
[[nodiscard]] ProviderResponse send_provider_request(const ProviderRequest& request);

}  // namespace nimbara::login
