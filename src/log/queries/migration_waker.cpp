#include "log/queries/migration_waker.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

constexpr int max_slice_key_count = 64;
constexpr Duration slice_interval = 20ms;
// A pass misses an object that becomes dormant later, or that has no partition yet.
constexpr Duration pass_interval = 100ms;
// A woken object may become dormant again because its node or its migration has failed. The
// interval between its wakes doubles.
constexpr Duration max_retry_interval = 5s;
// A slice waits while the log has this many unapplied records.
constexpr std::size_t max_unapplied_record_count = 256;
// Groups become dormant more slowly than they wake, and logins need the shard's capacity too.
constexpr std::size_t max_woken_byte_count = std::size_t{64} << 20U;
constexpr Duration max_awake_duration = 30s;

}  // namespace

Instant MigrationWaker::poll(Instant now) {
  if (authority_.get_state().indexes.get_indexes().empty()) return Instant::max();
  const std::uint64_t version = authority_.get_metadata().definition->version();
  const bool has_changed = std::exchange(definition_version_, version) != version;
  if (!has_changed && now < next_slice_time_) return next_slice_time_;
  if (has_changed || now >= next_prune_time_) {
    next_prune_time_ = now + max_retry_interval;
    boost::unordered::erase_if(retries_, [&](const auto& entry) {
      return has_changed || now >= entry.second.time + max_retry_interval;
    });
    release_groups(now);
  }
  next_slice_time_ = now + slice_interval;
  if (is_window_full()) release_groups(now);
  if (is_window_full()) return next_slice_time_;
  if (proposer_.get_unapplied_record_count() < max_unapplied_record_count && !continue_pass(now)) {
    next_keys_.clear();
    if (authority_.get_state().indexes.is_complete()) next_slice_time_ = now + pass_interval;
  }
  return next_slice_time_;
}

bool MigrationWaker::continue_pass(Instant now) {
  for (const auto& [encoding, index] : authority_.get_state().indexes.get_indexes()) {
    if (!index.is_complete) continue;
    std::string& next_key =
        next_keys_.try_emplace(index.schema.type_name(), outdated_key_prefix).first->second;
    std::vector<std::string> keys;
    index.keys.visit_keys(next_key, make_prefix_end(outdated_key_prefix),
                          /*is_descending=*/false, [&](const std::string& key) {
                            keys.push_back(key);
                            return keys.size() < max_slice_key_count;
                          });
    for (const std::string& key : keys) {
      if (is_window_full()) break;
      wake_if_due(read_key_id(key), now);
      next_key = key + '\0';
    }
    if (!keys.empty()) return true;
  }
  return false;
}

void MigrationWaker::wake_if_due(ObjectId id, Instant now) {
  const auto former = retries_.find(id);
  const Retry retry = former == retries_.end() ? Retry{} : former->second;
  if (now < retry.time || !waker_.wake_if_dormant(authority_.get_store().get(id))) return;
  const Duration interval = std::clamp(2 * retry.interval, pass_interval, max_retry_interval);
  retries_[id] = {now + interval, interval};
  const WokenGroup group{waker_.get_waking_byte_count(id), now};
  if (woken_groups_.try_emplace(id, group).second) woken_byte_count_ += group.byte_count;
}

bool MigrationWaker::is_window_full() const {
  return woken_byte_count_ > std::clamp(waker_.get_wakeable_byte_count() / 2,
                                        DormantWaker::max_unrestricted_byte_count,
                                        max_woken_byte_count);
}

void MigrationWaker::release_groups(Instant now) {
  boost::unordered::erase_if(woken_groups_, [&](const auto& entry) {
    const auto& [id, group] = entry;
    const bool is_awake = waker_.get_waking_byte_count(id) > 0 ||
                          authority_.get_live_objects().find_owner(id) != SessionId{};
    if (is_awake && now - group.wake_time < max_awake_duration) return false;
    woken_byte_count_ -= group.byte_count;
    return true;
  });
}

}  // namespace nimbara::shard
