#include "operations/history/service/webhook_sender.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "operations/history/database/discord_message.h"
#include "operations/history/service/webhook_client.h"

namespace nimbara::history {
namespace {

constexpr std::size_t max_batch_entry_count = 100;
// A receiver that refuses a large body would get it again without end.
constexpr std::size_t max_batch_text_byte_count = std::size_t{16} << 10U;
constexpr Duration first_retry_delay = 250ms;
constexpr Duration max_retry_delay = 60s;
// Discord accepts about 30 webhook messages a minute in one channel.
constexpr Duration discord_request_interval = 2s;

// Removes the entries from `page` that don't fit into the body.
std::string format_body(const WebhookOptions& options, FeedPage& page) {
  if (options.format == WebhookFormat::json) {
    return format_json({{"webhook", options.name}, {"events", page.entries}});
  }
  DiscordMessage message = format_discord_message(page.entries);
  if (message.entry_count < page.entries.size()) {
    page.entries.resize(message.entry_count);
    page.next_after_sequence = page.entries.back().sequence;
    page.has_more = true;
  }
  return std::move(message.body);
}

Duration get_requested_delay(const std::exception& error) {
  const auto* status_error = dynamic_cast<const WebhookStatusError*>(&error);
  return status_error == nullptr ? Duration{} : status_error->get_retry_delay();
}

}  // namespace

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
  WebhookClient client(options_, stop);
  Duration retry_delay = first_retry_delay;
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop, [&] { return has_unread_entries_; }) &&
         !stop.stop_requested()) {
    has_unread_entries_ = false;
    const FeedQuery query{status_.delivered_sequence, options_.event_names, max_batch_entry_count,
                          !options_.includes_private_text, max_batch_text_byte_count};
    lock.unlock();
    Duration request_delay{};
    try {
      FeedPage page = reader_.read_feed(query);
      if (!page.entries.empty()) client.post_json(format_body(options_, page));
      lock.lock();
      status_ = {options_.name, page.next_after_sequence};
      has_unread_entries_ |= page.has_more;
      retry_delay = first_retry_delay;
      if (options_.format == WebhookFormat::discord && !page.entries.empty()) {
        request_delay = discord_request_interval;
      }
    } catch (const std::exception& error) {
      if (stop.stop_requested()) return;
      request_delay = std::max(retry_delay, get_requested_delay(error));
      spdlog::warn("webhook '{}': {}; retrying in {} s", options_.name, error.what(),
                   to_seconds(request_delay));
      lock.lock();
      status_.last_error = error.what();
      has_unread_entries_ = true;
      retry_delay = std::min(2 * retry_delay, max_retry_delay);
    }
    condition_.wait_for(lock, stop, request_delay, [] { return false; });
  }
}

}  // namespace nimbara::history
