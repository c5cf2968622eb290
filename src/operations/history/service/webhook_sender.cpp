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

// The steps after the refusal of a body. Each includes the earlier ones, or supersedes them.
enum class Reduction : std::uint8_t { none, escaped_links, single_entry, omitted_text };

// After the last step the cause is the receiver's, so the next attempt has the whole text again.
Reduction get_next_reduction(Reduction reduction, WebhookFormat format, const FeedPage& page) {
  if (reduction == Reduction::omitted_text || page.entries.empty()) return Reduction::none;
  if (reduction == Reduction::none && format == WebhookFormat::discord)
    return Reduction::escaped_links;
  return page.entries.size() > 1 ? Reduction::single_entry : Reduction::omitted_text;
}

std::string format_json_body(const std::string& name, const FeedPage& page, Reduction reduction) {
  nlohmann::json events = page.entries;
  if (reduction == Reduction::omitted_text) {
    for (nlohmann::json& event : events) {
      for (const char* key : {"arguments", "payload", "contents"}) event.erase(key);
      event["is_truncated"] = true;
    }
  }
  return format_json({{"webhook", name}, {"events", events}, {"has_gap", page.has_gap}});
}

// Removes the entries from `page` that don't fit into the body.
std::string format_body(const WebhookOptions& options, FeedPage& page, Reduction reduction) {
  if (options.format == WebhookFormat::json) return format_json_body(options.name, page, reduction);
  DiscordText text = reduction == Reduction::none ? DiscordText::plain : DiscordText::escaped_links;
  if (reduction == Reduction::omitted_text) text = DiscordText::omitted;
  DiscordMessage message = format_discord_message(page.entries, text, page.has_gap);
  if (message.entry_count < page.entries.size()) {
    page.entries.resize(message.entry_count);
    page.next_after_sequence = page.entries.back().sequence;
    page.has_more = true;
  }
  return std::move(message.body);
}

// Selects the form of each request from the refusals of the earlier ones.
class BodyReducer {
 public:
  [[nodiscard]] Reduction get_reduction() const { return reduction_; }
  [[nodiscard]] std::size_t get_entry_limit() const {
    return reduction_ >= Reduction::single_entry ? 1 : max_batch_entry_count;
  }

  // Returns whether the next request is smaller than the refused `page`.
  bool handle_refusal(WebhookFormat format, const FeedPage& page) {
    reduction_ = get_next_reduction(reduction_, format, page);
    if (reduction_ == Reduction::single_entry) last_refused_sequence_ = page.next_after_sequence;
    return reduction_ != Reduction::none;
  }

  void handle_delivery(std::uint64_t sequence) {
    reduction_ = sequence < last_refused_sequence_ ? Reduction::single_entry : Reduction::none;
  }

 private:
  Reduction reduction_ = Reduction::none;
  std::uint64_t last_refused_sequence_ = 0;  // The entries up to it are sent one by one.
};

}  // namespace

std::string encode_webhook_state(const WebhookState& state) {
  return format_json({{"cursor", format_feed_cursor(state.cursor)},
                      {"time_us", state.start.time_us},
                      {"indexes", state.start.indexes}});
}

WebhookState decode_webhook_state(const std::string& text) {
  const nlohmann::json state = nlohmann::json::parse(text);
  return {parse_feed_cursor(state.at("cursor").get<std::string>()),
          {state.at("time_us"), state.at("indexes")}};
}

WebhookSender::WebhookSender(WebhookOptions options, HistoryReader reader, WebhookState state)
    : options_(std::move(options)),
      reader_(std::move(reader)),
      status_{options_.name, state.cursor.sequence},
      state_(std::move(state)) {
  std::ignore = load_curl();  // Throws here instead of on the thread.
  thread_ = std::jthread([this](const std::stop_token& stop) { run_deliveries(stop); });
}

void WebhookSender::update_start(const WebhookStart& start) {
  const std::lock_guard lock(mutex_);
  if (start.time_us == state_.start.time_us) state_.start = start;
}

WebhookState WebhookSender::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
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

FeedPage WebhookSender::read_page(const FeedCursor& cursor, std::size_t limit) const {
  FeedPage page =
      reader_.read_feed({0, options_.event_names, limit, !options_.includes_private_text,
                         max_batch_text_byte_count, cursor});
  const std::lock_guard lock(mutex_);
  const bool ends_at_entry =
      !page.entries.empty() && page.entries.back().sequence == page.next_after_sequence;
  std::erase_if(page.entries,
                [&](const Entry& entry) { return state_.start.follows_entry(entry); });
  // The events that were dropped between those entries precede the start too.
  if (ends_at_entry && page.entries.empty()) page.has_gap = page.has_log_gap;
  return page;
}

void WebhookSender::run_deliveries(const std::stop_token& stop) {
  using Cause = WebhookStatusError::Cause;
  const Duration request_interval =
      options_.format == WebhookFormat::discord ? discord_request_interval : Duration{};
  WebhookClient client(options_, stop);
  BodyReducer reducer;
  Duration retry_delay = first_retry_delay;
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop, [&] { return has_unread_entries_; }) &&
         !stop.stop_requested()) {
    has_unread_entries_ = false;
    FeedCursor cursor = state_.cursor;
    lock.unlock();
    Duration request_delay{};
    FeedPage page;
    try {
      page = read_page(cursor, reducer.get_entry_limit());
      if (!page.entries.empty() || page.has_gap) {
        client.post_json(format_body(options_, page, reducer.get_reduction()));
        request_delay = request_interval;
      }
      reducer.handle_delivery(page.next_after_sequence);
      cursor = reader_.advance_cursor(std::move(cursor), page.next_after_sequence);
      lock.lock();
      state_.cursor = std::move(cursor);
      status_ = {options_.name, page.next_after_sequence};
      has_unread_entries_ |= page.has_more;
      retry_delay = first_retry_delay;
    } catch (const std::exception& error) {
      if (stop.stop_requested()) return;
      const auto* status_error = dynamic_cast<const WebhookStatusError*>(&error);
      const Cause cause = status_error == nullptr ? Cause::other : status_error->get_cause();
      if (cause == Cause::url) {
        const std::string message =
            fmt::format("{}; Discord has no such webhook, so correct `url` and restart the console",
                        error.what());
        spdlog::error("webhook '{}': {}", options_.name, message);
        lock.lock();
        status_.last_error = message;
        return;
      }
      request_delay = cause == Cause::body && reducer.handle_refusal(options_.format, page)
                          ? request_interval
                          : std::exchange(retry_delay, std::min(2 * retry_delay, max_retry_delay));
      if (status_error != nullptr)
        request_delay = std::max(request_delay, status_error->get_retry_delay());
      spdlog::warn("webhook '{}': {}; retrying in {} s", options_.name, error.what(),
                   to_seconds(request_delay));
      lock.lock();
      status_.last_error = error.what();
      has_unread_entries_ = true;
    }
    condition_.wait_for(lock, stop, request_delay, [] { return false; });
  }
}

}  // namespace nimbara::history
