#include "log/leader/dormant_waker.h"

#include "log/feed/message_encoding.h"

namespace nimbara::shard {
namespace {

// A target whose handler waits for something stops counting as woken after this time.
constexpr Duration release_timeout = 1s;
constexpr int max_examined_target_count = 512;  // Per poll.

}  // namespace

bool DormantWaker::wake_if_dormant(const Object& object) {
  if (!is_dormant(object) || (authority_.get_metadata().map.partitions().empty() &&
                              !authority_.find_foreign_district(object))) {
    return false;
  }
  if (waking_ids_.insert(object.id).second) {
    proto::Record record;
    record.mutable_wake()->set_object(to_number(object.id));
    proposer_.propose(std::move(record));
  }
  return true;
}

void DormantWaker::handle_applied(const proto::Record& record) {
  if (record.has_wake()) waking_ids_.erase(ObjectId{record.wake().object()});
}

Instant DormantWaker::poll(Instant now) {
  for (; !release_times_.empty() && release_times_.front().first <= now;
       release_times_.pop_front()) {
    release_target(release_times_.front().second);
  }
  for (int count = 0; !queue_.is_empty() && waking_ids_.size() < max_unapplied_wake_count;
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
