#include "operations/login/http_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>

#include "http/curl_handle.h"
#include "operations/login/login_error.h"

namespace nimbara::login {
namespace {

constexpr long provider_timeout_s = 5;
constexpr std::size_t max_header_byte_count = 65'536;
constexpr int max_json_depth = 32;
// A page of 1,000 Discord members has about 6,000. The parser's time is quadratic in this count.
constexpr int max_json_container_count = 20'000;
constexpr double max_retry_delay_s = 3'600;

std::map<std::string, std::string> parse_headers(std::string_view text) {
  std::map<std::string, std::string> headers;
  while (!text.empty()) {
    const std::string line(text.substr(0, text.find('\n')));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (const std::size_t colon = line.find(':'); colon != std::string::npos)
      headers[boost::to_lower_copy(line.substr(0, colon))] =
          boost::trim_copy(line.substr(colon + 1));
  }
  return headers;
}

}  // namespace

nlohmann::json parse_bounded_json(std::string_view text) try {
  using Event = nlohmann::json::parse_event_t;
  int container_count = 0;
  return nlohmann::json::parse(text, [&](int depth, Event event, const nlohmann::json&) {
    if (event == Event::object_start || event == Event::array_start) ++container_count;
    if (depth > max_json_depth || container_count > max_json_container_count)
      throw std::length_error("the JSON exceeds a limit");
    return true;
  });
} catch (const std::exception&) {
  return nlohmann::json::value_t::discarded;
}

std::string get_json_text(const nlohmann::json& object, const char* name) {
  const auto member = object.find(name);
  return member != object.end() && member->is_string() ? member->get<std::string>() : "";
}

Duration ProviderResponse::get_retry_delay() const {
  const auto read_seconds = [&](const char* name) {
    const auto header = headers.find(name);
    const double seconds =
        header == headers.end() ? 0 : std::strtod(header->second.c_str(), nullptr);
    return from_seconds(seconds > 0 ? std::min(seconds, max_retry_delay_s) : 0);
  };
  if (status_code == 429) return std::max<Duration>(read_seconds("retry-after"), 1s);
  const auto remaining = headers.find("x-ratelimit-remaining");
  const bool is_exhausted = remaining != headers.end() && remaining->second == "0";
  return is_exhausted ? read_seconds("x-ratelimit-reset-after") : Duration();
}

void ProviderResponse::require_success(nlohmann::json::value_t type) const {
  if (status_code == 200 && body.type() == type) return;
  std::string cause = get_json_text(body, "error") + get_json_text(body, "message");
  std::erase_if(cause,
                [](char character) { return character != ' ' && !is_visible_ascii(character); });
  if (status_code == 200) cause = "not the expected JSON";
  throw LoginError(status_code == 429 || status_code >= 500 ? LoginError::Status::unavailable
                                                            : LoginError::Status::invalid_response,
                   fmt::format("{} answered with status {} ({:.100})", url, status_code, cause));
}

ProviderResponse send_provider_request(const ProviderRequest& request) {
  const std::optional<UrlParts> url = parse_url(request.url);
  if (!url || !url->is_secure) {
    throw LoginError(LoginError::Status::invalid_response,
                     "an endpoint of the provider is not an https:// URL");
  }
  if (request.authorization.find_first_of("\r\n") != std::string::npos)
    throw LoginError(LoginError::Status::invalid_response, "the access token has a line break");
  const CurlLibrary& curl = load_curl();
  const CurlPointer<curl_slist> headers(curl.slist_append(nullptr, "Accept: application/json"),
                                        curl.slist_free_all);
  curl.slist_append(headers.get(), "Expect:");
  curl.slist_append(headers.get(), ("Authorization: " + request.authorization).c_str());
  const std::string form = encode_form(request.form);
  BoundedBuffer header_buffer{max_header_byte_count};
  BoundedBuffer body_buffer{request.max_body_byte_count};

  // It keeps the connection for the thread's next request, so each request sets every option.
  thread_local const CurlPointer<CURL> handle = make_curl_handle({});
  curl.easy_setopt(handle.get(), CURLOPT_URL, request.url.c_str());
  // A proxy of the environment would see the secrets of a request to loopback.
  curl.easy_setopt(handle.get(), CURLOPT_PROXY, request.url.starts_with("https") ? nullptr : "");
  curl.easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
  curl.easy_setopt(handle.get(), CURLOPT_TIMEOUT, provider_timeout_s);
  curl.easy_setopt(handle.get(), CURLOPT_USERAGENT, request.user_agent.c_str());
  curl.easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
  curl.easy_setopt(handle.get(), CURLOPT_HEADERFUNCTION, append_bounded);
  curl.easy_setopt(handle.get(), CURLOPT_HEADERDATA, &header_buffer);
  curl.easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_bounded);
  curl.easy_setopt(handle.get(), CURLOPT_WRITEDATA, &body_buffer);
  curl.easy_setopt(handle.get(), CURLOPT_POSTFIELDS, form.c_str());
  if (form.empty()) curl.easy_setopt(handle.get(), CURLOPT_HTTPGET, 1L);
  const CURLcode result = curl.easy_perform(handle.get());
  if (result == CURLE_WRITE_ERROR) {
    throw LoginError(LoginError::Status::invalid_response,
                     fmt::format("the response of {} exceeds {} bytes of headers or {} of body",
                                 request.url, max_header_byte_count, request.max_body_byte_count));
  }
  if (result != CURLE_OK) {
    throw LoginError(LoginError::Status::unavailable,
                     fmt::format("{} did not answer: {}", request.url, curl.easy_strerror(result)));
  }
  ProviderResponse response{.url = request.url,
                            .headers = parse_headers(header_buffer.bytes),
                            .body = parse_bounded_json(body_buffer.bytes)};
  curl.easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status_code);
  return response;
}

}  // namespace nimbara::login
