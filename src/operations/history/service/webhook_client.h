// The HTTP side of a webhook. No error message includes the URL, which may hold a secret.
#pragma once

#include <stdexcept>
#include <stop_token>

#include "http/curl_handle.h"
#include "operations/history/service/configuration.h"

namespace nimbara::history {

// Throws std::invalid_argument unless `url` is an http or https URL.
void check_webhook_url(const std::string& url);
[[nodiscard]] WebhookFormat get_default_format(const std::string& url);

// The receiver has answered with a status other than 2xx.
class WebhookStatusError : public std::runtime_error {
 public:
  enum class Cause : std::uint8_t {
    other,
    body,  // The receiver would refuse the same body again.
    url    // Discord forbids further requests to the URL.
  };

  WebhookStatusError(const std::string& message, Cause cause, Duration retry_delay)
      : std::runtime_error(message), cause_(cause), retry_delay_(retry_delay) {}

  [[nodiscard]] Cause get_cause() const { return cause_; }
  // From the Retry-After header; zero without one.
  [[nodiscard]] Duration get_retry_delay() const { return retry_delay_; }

 private:
  Cause cause_;
  Duration retry_delay_;
};

// Keeps its connection between requests. Redirects are not followed.
class WebhookClient {
 public:
  WebhookClient(const WebhookOptions& options, std::stop_token stop);
  WebhookClient(const WebhookClient&) = delete;
  WebhookClient& operator=(const WebhookClient&) = delete;

  // Signs `body` if the webhook has a secret. Throws WebhookStatusError, or std::runtime_error if
  // no response arrives.
  void post_json(const std::string& body);

 private:
  [[nodiscard]] WebhookStatusError make_status_error(long status_code) const;

  CurlPointer<CURLU> url_;
  CurlPointer<CURL> handle_;
  WebhookFormat format_;
  std::string secret_;
  std::stop_token stop_;
  std::string response_prefix_;
};

}  // namespace nimbara::history
