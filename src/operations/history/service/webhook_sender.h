// Delivers the selected entries of the history to one URL. docs/operations/webhooks.md has the
// contract.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "operations/history/database/queries.h"
#include "operations/history/service/configuration.h"
#include "operations/history/service/webhook_starts.h"

namespace nimbara::history {

struct WebhookStatus {
  std::string name;
  std::uint64_t delivered_sequence = 0;  // Every selected entry up to it is acknowledged.
  std::string last_error;                // Empty unless the latest attempt failed.
};

// What another console needs to continue the deliveries.
struct WebhookState {
  FeedCursor cursor;  // Every selected entry that it has passed is acknowledged.
  WebhookStart start;
};

[[nodiscard]] std::string encode_webhook_state(const WebhookState& state);
[[nodiscard]] WebhookState decode_webhook_state(const std::string& text);

// Has one request in flight, on a thread of its own, and repeats it until the status is 2xx. It
// reduces a body that the receiver refuses for its size or content.
class WebhookSender {
 public:
  WebhookSender(WebhookOptions options, HistoryReader reader, WebhookState state);

  // These are thread-safe. Call update_start before the commit of the entries that it concerns. It
  // ignores a start with another time, which is that of another console.
  void update_start(const WebhookStart& start);
  [[nodiscard]] WebhookState get_state() const;
  void notify_commit();
  [[nodiscard]] WebhookStatus get_status() const;

 private:
  // Returns the page after `cursor`, without the entries that precede the start.
  [[nodiscard]] FeedPage read_page(const FeedCursor& cursor, std::size_t limit) const;
  void run_deliveries(const std::stop_token& stop);

  WebhookOptions options_;
  HistoryReader reader_;
  mutable std::mutex mutex_;
  std::condition_variable_any condition_;
  WebhookStatus status_;
  WebhookState state_;
  bool has_unread_entries_ = true;
  std::jthread thread_;
};

}  // namespace nimbara::history
