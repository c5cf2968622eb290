// The records of a forced recovery, and the dependencies that its verification compares.
#include <algorithm>

#include "tools/checker/replay/replay.h"

namespace nimbara::bench {

using enum Promise;

void Replay::fence_lost_records(const proto::FenceLostRecords& record) {
  while (!shard_->open_sessions.empty()) close_session(shard_->open_sessions.begin()->first);
  shard_->last_session += (max_session_number - shard_->last_session) / 64;
  shard_->last_counter += (max_object_counter - shard_->last_counter) / 64;
  shard_->is_fenced = shards_.size() > 1;
  if (shard_->is_fenced) shard_->recovery_ids[shard_->id].push_back(record.recovery_id());
}

void Replay::fence_shard(const proto::FenceShard& record) {
  std::vector<std::uint64_t>& ids = shard_->recovery_ids[ShardId{record.shard()}];
  for (const std::uint64_t id : record.recovery_ids()) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
}

void Replay::observe_shard(const proto::ObserveShard& record) {
  if (!has_observed_record(record)) {
    report({crash_survival}, "index {} of shard {} is observed, but is not in its log",
           record.index(), record.shard());
  }
  std::uint64_t& index = shard_->observed_indexes[ShardId{record.shard()}];
  index = std::max(index, record.index());
}

bool Replay::has_observed_record(const proto::ObserveShard& record) const {
  return record.shard() < shards_.size() &&
         shards_[record.shard()].last_record_index >= record.index();
}

void Replay::check_fenced_record(const proto::Record& record) {
  if (shard_->is_fenced && !record.has_fence_lost_records() && !record.has_fence_shard() &&
      !record.has_finish_reconciliation()) {
    report({crash_survival}, "a fenced shard saves a record of type {}",
           static_cast<int>(record.type_case()));
  }
}

}  // namespace nimbara::bench
