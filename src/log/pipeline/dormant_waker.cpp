#include "log/pipeline/dormant_waker.h"

#include "log/peers/message_encoding.h"

namespace nimbara::shard {
namespace {

// A target whose handler waits for something stops counting as woken after this time.
constexpr Duration release_timeout = 1s;
constexpr int max_examined_target_count = 512;  // Per poll.

std::size_t measure_group(const ObjectStore& store, const Object& root) {
  std::size_t byte_count = 0;
  for (const ObjectId member : store.collect_group(root)) {
    byte_count += estimate_byte_count(*store.get(member).data);
    for (const ObjectId id : store.collect_contents(member)) {
      byte_count += estimate_byte_count(*store.get(id).data);
    }
  }
  return byte_count;
}

}  // namespace

bool DormantWaker::wake_if_dormant(const Object& object) {
  if (!is_dormant(object)) return false;
  const ObjectStore& store = authority_.get_store();
  const ObjectId id = object.id;
  if (authority_.get_metadata().map.partitions().empty() &&
      !authority_.find_foreign_district(object)) {
    if (store.get_message_table().has_target(id)) unplaced_targets_.insert(id);
    return false;
  }
  if (waking_byte_counts_.contains(id)) return true;
  const std::size_t byte_count = measure_group(store, object);
  if (byte_count > max_unrestricted_byte_count &&
      total_waking_byte_count_ >= wakeable_byte_count_) {
    if (store.get_message_table().has_target(id)) deferred_targets_.insert(id);
    return false;
  }
  total_waking_byte_count_ += waking_byte_counts_[id] = byte_count;
  proto::Record record;
  record.mutable_wake()->set_object(to_number(id));
  proposer_.propose(std::move(record));
  return true;
}

bool DormantWaker::needs_capacity(ObjectId id) const {
  const ObjectStore& store = authority_.get_store();
  const Object* object = store.find(id);
  return object != nullptr && is_dormant(*object) && !waking_byte_counts_.contains(id) &&
         measure_group(store, *object) > max_unrestricted_byte_count;
}

std::size_t DormantWaker::get_waking_byte_count(ObjectId id) const {
  const auto entry = waking_byte_counts_.find(id);
  return entry == waking_byte_counts_.end() ? 0 : entry->second;
}

void DormantWaker::handle_applied(const proto::Record& record) {
  if (!record.has_wake()) return;
  const auto entry = waking_byte_counts_.find(ObjectId{record.wake().object()});
  if (entry == waking_byte_counts_.end()) return;
  total_waking_byte_count_ -= entry->second;
  wakeable_byte_count_ -= std::min(wakeable_byte_count_, entry->second);
  waking_byte_counts_.erase(entry);
}

void DormantWaker::set_wakeable_byte_count(std::size_t byte_count) {
  wakeable_byte_count_ = byte_count;
  if (total_waking_byte_count_ >= byte_count) return;
  for (const ObjectId id : std::exchange(deferred_targets_, {})) queue_target(ObjectId{}, id);
}

Instant DormantWaker::poll(Instant now) {
  for (; !release_times_.empty() && release_times_.front().first <= now;
       release_times_.pop_front()) {
    const ObjectId id = release_times_.front().second;
    release_target(id);
    // Its Wake may have been rejected.
    if (authority_.get_store().get_message_table().has_target(id)) queue_target(ObjectId{}, id);
  }
  if (!authority_.get_metadata().map.partitions().empty()) {
    for (const ObjectId id : std::exchange(unplaced_targets_, {})) queue_target(ObjectId{}, id);
  }
  for (int count = 0; !queue_.is_empty() && waking_byte_counts_.size() < max_unapplied_wake_count;
       ++count) {
    if (woken_targets_.size() >= max_woken_target_count) return release_times_.front().first;
    if (count == max_examined_target_count) return now + chunk_interval;
    const Object* target = authority_.get_store().find(queue_.pop_target());
    if (target == nullptr || !authority_.get_store().get_message_table().has_target(target->id) ||
        !wake_if_dormant(*target)) {
      continue;
    }
    woken_targets_.insert(target->id);
    release_times_.emplace_back(now + release_timeout, target->id);
  }
  return Instant::max();
}

}  // namespace nimbara::shard
