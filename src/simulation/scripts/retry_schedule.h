// When the failed calls of a partition's roots run again. It is not saved: the next owner of a root
// retries each call at once.
#pragma once

#include <map>

#include "core/process.h"
#include "script/bindings/failures.h"
#include "script/sandbox/limits.h"

namespace nimbara::simulation {

// Identifies a cause within its root.
struct RetryKey {
  enum class Type : std::uint8_t {
    conversion,
    creation,
    eviction,
    presence,
    kept_call,
    claim,
    timer,
    message
  };
  Type type{};
  std::string name{};  // The zone, the serialized call, or the number of any other cause.

  auto operator<=>(const RetryKey&) const = default;
};

[[nodiscard]] RetryKey make_retry_key(const script::Call& call);

class RetrySchedule {
 public:
  explicit RetrySchedule(Environment& environment) : environment_(environment) {}

  // The delay starts at script::min_retry_delay, and doubles with each scheduled retry.
  void record_failure(ObjectId root, const RetryKey& key,
                      Duration max_delay = script::max_retry_delay);
  void record_success(ObjectId root, const RetryKey& key);
  [[nodiscard]] bool is_delayed(ObjectId root, const RetryKey& key) const;
  [[nodiscard]] bool has_root(ObjectId root) const { return entries_.contains(root); }

  void end_delay(ObjectId root, const RetryKey& key);
  // Removes the entries whose delay has ended, because their causes may no longer exist.
  void remove_due_entries(ObjectId root);
  void remove_root(ObjectId root);
  void remove_all_roots();
  // Ends the delays that have elapsed, and returns their roots.
  [[nodiscard]] std::vector<ObjectId> take_due_roots();

 private:
  using Queue = std::multimap<Instant, std::pair<ObjectId, RetryKey>>;  // By retry time.
  struct Entry {
    Instant first_failure_time;
    std::optional<Queue::iterator> delay{};  // Absent once the delay has ended.
  };

  void end_delay(Entry& entry);

  Environment& environment_;
  std::map<ObjectId, std::map<RetryKey, Entry>> entries_;
  Queue queue_;
};

}  // namespace nimbara::simulation
