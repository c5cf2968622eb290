#include "tools/checker/replay/recovery_checker.h"

#include <algorithm>
#include <functional>

namespace nimbara::bench {

using enum Promise;

void RecoveryChecker::fence_lost_records(const proto::FenceLostRecords& record) {
  while (!state_.shard->open_sessions.empty())
    state_.close_session(state_.shard->open_sessions.begin()->first);
  state_.shard->last_session += (max_session_number - state_.shard->last_session) / 64;
  state_.shard->last_counter += (max_object_counter - state_.shard->last_counter) / 64;
  state_.shard->is_fenced = state_.shards.size() > 1;
  if (state_.shard->is_fenced)
    state_.shard->recovery_ids[state_.shard->id].push_back(record.recovery_id());
}

void RecoveryChecker::fence_shard(const proto::FenceShard& record) {
  std::vector<std::uint64_t>& ids = state_.shard->recovery_ids[ShardId{record.shard()}];
  for (const std::uint64_t id : record.recovery_ids()) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  std::uint64_t& term = state_.shard->fence_terms[ShardId{record.shard()}];
  term = std::max(term, record.term());
}

void RecoveryChecker::observe_shard(const proto::ObserveShard& record) {
  if (!has_observed_record(record)) {
    state_.report({crash_survival}, "index {} of shard {} is observed, but is not in its log",
                  record.index(), record.shard());
  }
  std::uint64_t& index = state_.shard->observed_indexes[ShardId{record.shard()}];
  index = std::max(index, record.index());
  std::uint64_t& term = state_.shard->observed_terms[ShardId{record.shard()}];
  term = std::max(term, record.term());
}

void RecoveryChecker::apply_observations(const proto::DumpEntry& entry) {
  for (const proto::ObserveShard& observation : entry.record().observations())
    observe_shard(observation);
  if (entry.verdict() != proto::VERDICT_ACCEPTED) return;
  for (const proto::ObserveShard& observation : entry.record().session_record().observations()) {
    constexpr std::uint64_t recovery_step = 1'000'000;
    const ShardId shard{observation.shard()};
    const std::uint64_t saved_term = state_.shard->observed_terms[shard];
    const bool is_repeated = observation.term() <= saved_term &&
                             observation.term() / recovery_step == saved_term / recovery_step &&
                             observation.index() <= state_.shard->observed_indexes[shard];
    if (!is_repeated &&
        observation.term() / recovery_step < state_.shard->fence_terms[shard] / recovery_step) {
      state_.report({crash_survival}, "term {} of shard {} is observed after its fence",
                    observation.term(), observation.shard());
    }
    observe_shard(observation);
  }
}

bool RecoveryChecker::has_observed_records(const proto::DumpEntry& entry) const {
  const auto has_record = std::bind_front(&RecoveryChecker::has_observed_record, this);
  return std::ranges::all_of(entry.record().observations(), has_record) &&
         (entry.verdict() != proto::VERDICT_ACCEPTED ||
          std::ranges::all_of(entry.record().session_record().observations(), has_record));
}

bool RecoveryChecker::has_observed_record(const proto::ObserveShard& record) const {
  return record.shard() < state_.shards.size() &&
         state_.shards[record.shard()].last_record_index >= record.index() &&
         state_.shards[record.shard()].last_record_term >= record.term();
}

void RecoveryChecker::check_fenced_record(const proto::Record& record) {
  if (state_.shard->is_fenced && !record.has_fence_lost_records() && !record.has_fence_shard() &&
      !record.has_finish_reconciliation()) {
    state_.report({crash_survival}, "a fenced shard saves a record of type {}",
                  static_cast<int>(record.type_case()));
  }
}

}  // namespace nimbara::bench
