#include "history/webhook_sender.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "http/curl_handle.h"

namespace nimbara::history {
namespace {

constexpr std::size_t max_batch_entry_count = 100;
// A receiver that refuses a large body would get it again without end.
constexpr std::size_t max_batch_text_byte_count = std::size_t{16} << 10U;
constexpr Duration first_retry_delay = 250ms;
constexpr Duration max_retry_delay = 60s;
constexpr long request_timeout_ms = 15'000;

// Keeps its connection between requests. Redirects are not followed.
class HttpClient {
 public:
  HttpClient(const WebhookOptions& options, std::stop_token stop)
      : handle_(make_curl_handle(options.authority_file)), stop_(std::move(stop)) {
    CURL* handle = handle_.get();
    load_curl().easy_setopt(handle, CURLOPT_URL, options.url.c_str());
    load_curl().easy_setopt(handle, CURLOPT_USERAGENT, "nimbara");
    load_curl().easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    load_curl().easy_setopt(handle, CURLOPT_TIMEOUT_MS, request_timeout_ms);
    load_curl().easy_setopt(handle, CURLOPT_WRITEFUNCTION, discard_response);
    load_curl().easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_stop);
    load_curl().easy_setopt(handle, CURLOPT_XFERINFODATA, &stop_);
    load_curl().easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  }

  // Throws std::runtime_error unless the status is 2xx.
  void post_json(const std::string& body, const std::string& signature) {
    const CurlPointer<curl_slist> headers(
        load_curl().slist_append(nullptr, "Content-Type: application/json"),
        load_curl().slist_free_all);
    load_curl().slist_append(headers.get(), ("Nimbara-Signature: " + signature).c_str());
    load_curl().slist_append(headers.get(), "Expect:");
    CURL* handle = handle_.get();
    load_curl().easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
    load_curl().easy_setopt(handle, CURLOPT_POSTFIELDS, body.c_str());
    if (const CURLcode result = load_curl().easy_perform(handle); result != CURLE_OK) {
      throw std::runtime_error(load_curl().easy_strerror(result));
    }
    long status = 0;
    load_curl().easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
    if (status / 100 != 2) throw std::runtime_error(fmt::format("HTTP status {}", status));
  }

 private:
  static std::size_t discard_response(char*, std::size_t size, std::size_t count, void*) {
    return size * count;
  }
  static int check_stop(void* stop, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
    return static_cast<std::stop_token*>(stop)->stop_requested() ? 1 : 0;
  }

  CurlPointer<CURL> handle_;
  std::stop_token stop_;
};

}  // namespace

void check_webhook_url(const std::string& url) {
  const CurlPointer<CURLU> parser(load_curl().url(), load_curl().url_cleanup);
  char* scheme = nullptr;
  const bool is_parsed =
      url.find('\0') == std::string::npos &&
      load_curl().url_set(parser.get(), CURLUPART_URL, url.c_str(), 0) == CURLUE_OK &&
      load_curl().url_get(parser.get(), CURLUPART_SCHEME, &scheme, 0) == CURLUE_OK;
  const std::string name = is_parsed ? scheme : "";
  load_curl().free(scheme);
  if (name != "http" && name != "https") {
    throw std::invalid_argument("expected a URL that starts with https:// or http://");
  }
}

std::string sign_webhook_body(std::string_view secret, WallTime time, std::string_view body) {
  const std::int64_t time_s = time.time_since_epoch() / 1s;
  const std::string text = fmt::format("{}.{}", time_s, body);
  std::array<unsigned char, 32> digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(),
           nullptr) == nullptr) {
    throw std::runtime_error("HMAC-SHA256 failed");
  }
  return fmt::format("t={},v1={:02x}", time_s, fmt::join(digest, ""));
}

WebhookSender::WebhookSender(WebhookOptions options, HistoryReader reader,
                             std::uint64_t delivered_sequence)
    : options_(std::move(options)),
      reader_(std::move(reader)),
      status_{options_.name, delivered_sequence} {
  std::ignore = load_curl();  // Throws here instead of on the thread.
  thread_ = std::jthread([this](const std::stop_token& stop) { run_deliveries(stop); });
}

void WebhookSender::notify_commit() {
  const std::lock_guard lock(mutex_);
  has_unread_entries_ = true;
  condition_.notify_one();
}

WebhookStatus WebhookSender::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void WebhookSender::run_deliveries(const std::stop_token& stop) {
  HttpClient client(options_, stop);
  Duration retry_delay = first_retry_delay;
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop, [&] { return has_unread_entries_; }) &&
         !stop.stop_requested()) {
    has_unread_entries_ = false;
    const FeedQuery query{status_.delivered_sequence, options_.event_names, max_batch_entry_count,
                          !options_.includes_private_text, max_batch_text_byte_count};
    lock.unlock();
    try {
      const FeedPage page = reader_.read_feed(query);
      if (!page.entries.empty()) {
        const std::string body =
            format_json({{"webhook", options_.name}, {"events", page.entries}});
        client.post_json(body, sign_webhook_body(options_.secret, WallTime::clock::now(), body));
      }
      lock.lock();
      status_ = {options_.name, page.next_after_sequence};
      has_unread_entries_ |= page.has_more;
      retry_delay = first_retry_delay;
    } catch (const std::exception& error) {
      if (stop.stop_requested()) return;
      spdlog::warn("webhook '{}': {}; retrying in {} s", options_.name, error.what(),
                   to_seconds(retry_delay));
      lock.lock();
      status_.last_error = error.what();
      has_unread_entries_ = true;
      condition_.wait_for(lock, stop, retry_delay, [] { return false; });
      retry_delay = std::min(2 * retry_delay, max_retry_delay);
    }
  }
}

}  // namespace nimbara::history
