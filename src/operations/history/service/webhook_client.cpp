#include "operations/history/service/webhook_client.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>
#include <regex>

#include "operations/history/database/entry.h"

namespace nimbara::history {
namespace {

constexpr long request_timeout_ms = 15'000;
constexpr curl_off_t max_retry_after_s = 3'600;
constexpr std::size_t max_response_prefix_byte_count = 4'096;
constexpr std::size_t max_error_text_byte_count = 500;
// The form that Discord requires: "DiscordBot (URL, VERSION)".
constexpr auto discord_user_agent = "DiscordBot (nimbara, " NIMBARA_VERSION ")";

// The result has no part if `text` is malformed.
CurlPointer<CURLU> parse_url(const std::string& text) {
  CurlPointer<CURLU> url(load_curl().url(), load_curl().url_cleanup);
  if (text.find('\0') == std::string::npos) {
    load_curl().url_set(url.get(), CURLUPART_URL, text.c_str(), 0);
  }
  return url;
}

// Returns "" if `part` is absent.
std::string get_url_part(const CurlPointer<CURLU>& url, CURLUPart part) {
  char* characters = nullptr;
  if (load_curl().url_get(url.get(), part, &characters, 0) != CURLUE_OK) return "";
  std::string text = characters;
  load_curl().free(characters);
  return text;
}

// A path without a version gets version 6. Before version 8, Retry-After is in milliseconds.
void select_discord_version(const CurlPointer<CURLU>& url) {
  const std::string path =
      std::regex_replace(get_url_part(url, CURLUPART_PATH), std::regex("^/api(/v[0-7])?/webhooks/"),
                         "/api/v10/webhooks/");
  load_curl().url_set(url.get(), CURLUPART_PATH, path.c_str(), 0);
}

WebhookStatusError::Cause classify_status(WebhookFormat format, long status_code,
                                          bool has_retry_after) {
  using enum WebhookStatusError::Cause;
  if (status_code == 413) return has_retry_after ? other : body;  // RFC 9110, section 15.5.14.
  if (format != WebhookFormat::discord) return other;
  if (status_code == 400) return body;
  return status_code == 401 || status_code == 404 ? url : other;
}

std::string make_signature_header(std::string_view secret, std::string_view body) {
  const std::int64_t time_s = WallTime::clock::now().time_since_epoch() / 1s;
  const std::string text = fmt::format("{}.{}", time_s, body);
  std::array<unsigned char, 32> digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(),
           nullptr) == nullptr) {
    throw std::runtime_error("HMAC-SHA256 failed");
  }
  return fmt::format("Nimbara-Signature: t={},v1={:02x}", time_s, fmt::join(digest, ""));
}

std::size_t append_response(char* bytes, std::size_t size, std::size_t count, void* destination) {
  std::string& prefix = *static_cast<std::string*>(destination);
  prefix.append(bytes, std::min(size * count, max_response_prefix_byte_count - prefix.size()));
  return size * count;
}

int check_stop(void* stop, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

}  // namespace

void check_webhook_url(const std::string& url) {
  const std::string scheme = get_url_part(parse_url(url), CURLUPART_SCHEME);
  if (scheme != "http" && scheme != "https") {
    throw std::invalid_argument("expected a URL that starts with https:// or http://");
  }
}

WebhookFormat get_default_format(const std::string& url) {
  const std::string domain = "." + get_url_part(parse_url(url), CURLUPART_HOST);
  const bool is_discord =
      boost::iends_with(domain, ".discord.com") || boost::iends_with(domain, ".discordapp.com");
  return is_discord ? WebhookFormat::discord : WebhookFormat::json;
}

WebhookClient::WebhookClient(const WebhookOptions& options, std::stop_token stop)
    : url_(parse_url(options.url)),
      handle_(make_curl_handle(options.authority_file)),
      format_(options.format),
      secret_(options.secret),
      stop_(std::move(stop)) {
  const bool is_discord = format_ == WebhookFormat::discord;
  if (is_discord) {
    select_discord_version(url_);
    // Without this parameter, Discord acknowledges a message before it has saved it.
    load_curl().url_set(url_.get(), CURLUPART_QUERY, "wait=true", CURLU_APPENDQUERY);
  }
  CURL* handle = handle_.get();
  load_curl().easy_setopt(handle, CURLOPT_CURLU, url_.get());
  load_curl().easy_setopt(handle, CURLOPT_USERAGENT, is_discord ? discord_user_agent : "nimbara");
  load_curl().easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  load_curl().easy_setopt(handle, CURLOPT_TIMEOUT_MS, request_timeout_ms);
  load_curl().easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  load_curl().easy_setopt(handle, CURLOPT_WRITEDATA, &response_prefix_);
  load_curl().easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_stop);
  load_curl().easy_setopt(handle, CURLOPT_XFERINFODATA, &stop_);
  load_curl().easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
}

void WebhookClient::post_json(const std::string& body) {
  const CurlPointer<curl_slist> headers(
      load_curl().slist_append(nullptr, "Content-Type: application/json"),
      load_curl().slist_free_all);
  if (!secret_.empty()) {
    load_curl().slist_append(headers.get(), make_signature_header(secret_, body).c_str());
  }
  load_curl().slist_append(headers.get(), "Expect:");
  CURL* handle = handle_.get();
  load_curl().easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  load_curl().easy_setopt(handle, CURLOPT_POSTFIELDS, body.c_str());
  response_prefix_.clear();
  if (const CURLcode result = load_curl().easy_perform(handle); result != CURLE_OK) {
    throw std::runtime_error(load_curl().easy_strerror(result));
  }
  long status_code = 0;
  load_curl().easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status_code);
  if (status_code / 100 != 2) throw make_status_error(status_code);
}

WebhookStatusError WebhookClient::make_status_error(long status_code) const {
  std::string text = response_prefix_;
  // Error pages often repeat the request's target.
  for (const CURLUPart part : {CURLUPART_PATH, CURLUPART_QUERY}) {
    const std::string value = get_url_part(url_, part);
    if (value.size() > 1) boost::replace_all(text, value, "[redacted]");
  }
  std::string message = fmt::format("HTTP status {}", status_code);
  if (!text.empty()) message += ": " + format_json(text.substr(0, max_error_text_byte_count));
  curl_off_t retry_after_s = 0;
  load_curl().easy_getinfo(handle_.get(), CURLINFO_RETRY_AFTER, &retry_after_s);
  return {message, classify_status(format_, status_code, retry_after_s > 0),
          1s * std::clamp<curl_off_t>(retry_after_s, 0, max_retry_after_s)};
}

}  // namespace nimbara::history
