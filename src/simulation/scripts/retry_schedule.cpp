#include "simulation/scripts/retry_schedule.h"

namespace nimbara::simulation {

RetryKey make_retry_key(const script::Call& call) {
  if (script::get_handler_type(call) == script::HandlerType::create)
    return {RetryKey::Type::creation};
  return {RetryKey::Type::kept_call, call.SerializeAsString()};
}

// The delay depends on the elapsed time, so the retries after end_delay don't lengthen it.
void RetrySchedule::record_failure(ObjectId root, const RetryKey& key, Duration max_delay) {
  const Instant now = environment_.get_time();
  Entry& entry = entries_[root].try_emplace(key, Entry{now}).first->second;
  end_delay(entry);
  const Duration delay = now - entry.first_failure_time + script::min_retry_delay;
  entry.delay = queue_.emplace(now + std::min(delay, max_delay), std::pair{root, key});
}

void RetrySchedule::record_success(ObjectId root, const RetryKey& key) {
  const auto entries = entries_.find(root);
  if (entries == entries_.end()) return;
  if (auto entry = entries->second.extract(key)) end_delay(entry.mapped());
  if (entries->second.empty()) entries_.erase(entries);
}

bool RetrySchedule::is_delayed(ObjectId root, const RetryKey& key) const {
  const auto entries = entries_.find(root);
  if (entries == entries_.end()) return false;
  const auto entry = entries->second.find(key);
  return entry != entries->second.end() && entry->second.delay.has_value();
}

void RetrySchedule::end_delay(ObjectId root, const RetryKey& key) {
  if (is_delayed(root, key)) end_delay(entries_.at(root).at(key));
}

void RetrySchedule::remove_due_entries(ObjectId root) {
  const auto entries = entries_.find(root);
  if (entries == entries_.end()) return;
  std::erase_if(entries->second, [](const auto& entry) { return !entry.second.delay; });
  if (entries->second.empty()) entries_.erase(entries);
}

void RetrySchedule::remove_root(ObjectId root) {
  if (auto entries = entries_.extract(root)) {
    for (auto& [key, entry] : entries.mapped()) end_delay(entry);
  }
}

void RetrySchedule::remove_all_roots() {
  entries_.clear();
  queue_.clear();
}

std::vector<ObjectId> RetrySchedule::take_due_roots() {
  const Instant now = environment_.get_time();
  std::vector<ObjectId> root_ids;
  while (!queue_.empty() && queue_.begin()->first <= now) {
    const auto& [root, key] = queue_.begin()->second;
    root_ids.push_back(root);
    end_delay(entries_.at(root).at(key));
  }
  return root_ids;
}

void RetrySchedule::end_delay(Entry& entry) {
  if (entry.delay) queue_.erase(*entry.delay);
  entry.delay.reset();
}

}  // namespace nimbara::simulation
