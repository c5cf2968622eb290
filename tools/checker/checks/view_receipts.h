// What a sampled client received, by object.
#pragma once

#include <span>

#include "tools/checker/evidence/timeline.h"
#include "tools/history/history.h"

namespace nimbara::bench {

// An update, or the end of the object's stay in the view, which repeats the previous tick.
struct Receipt {
  Instant time;
  Tick tick{};
  bool is_removal = false;
};

// Each object's receipts in time order. An object that a reset's own frame restores has no removal.
[[nodiscard]] HashMap<ObjectId, std::vector<Receipt>> collect_receipts(const ClientHistory& client);

// Answers queries on one object's receipts. Times and ticks of successive calls may not decrease.
class ReceiptCursor {
 public:
  explicit ReceiptCursor(std::span<const Receipt> receipts) : receipts_(receipts) {}

  // Returns the first update at or after `tick`, or nullptr.
  [[nodiscard]] const Receipt* seek_update(Tick tick);
  // As seek_update, for any `tick`, without moving the cursor.
  [[nodiscard]] const Receipt* find_update(Tick tick) const;
  // Returns the last receipt at or before `time`, or nullptr.
  [[nodiscard]] const Receipt* seek_time(Instant time);
  // Returns the time of the receipt after that of the last seek_time, or Instant::max().
  [[nodiscard]] Instant get_next_time() const {
    return time_index_ < receipts_.size() ? receipts_[time_index_].time : Instant::max();
  }
  // Returns Instant::max() unless the last receipt is a removal.
  [[nodiscard]] Instant get_final_removal_time() const;

 private:
  std::span<const Receipt> receipts_;
  std::size_t tick_index_ = 0;
  std::size_t time_index_ = 0;
};

}  // namespace nimbara::bench
