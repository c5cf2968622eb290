#include "authority/state/log_lineage.h"

#include "core/recovery_term.h"

namespace nimbara {

void extend_lineage(LogIndex index, const proto::Record& record, Rules rules,
                    proto::LogLineage& lineage) {
  constexpr int max_recovery_count = 256;
  const std::uint64_t previous_term = lineage.leader_term();
  const std::uint64_t term = record.leader_term() != 0 ? record.leader_term() : previous_term;
  // A reader applies an entry of Raft itself as an empty record.
  if (term == 0 || record.wall_time_us() == 0) return;
  proto::LogLineage::Position position;
  position.set_index(to_number(index));
  position.set_wall_time_us(record.wall_time_us());
  if (previous_term != 0 && term >= previous_term + forced_recovery_term_increment) {
    auto& recoveries = *lineage.mutable_recoveries();
    if (recoveries.size() >= max_recovery_count) recoveries.erase(recoveries.begin());
    proto::LogLineage::Recovery& recovery = *recoveries.Add();
    *recovery.mutable_previous_record() = lineage.last_record();
    *recovery.mutable_first_record() = position;
    if (rules.saves_recovery_terms) {
      recovery.set_term(term);
      recovery.set_previous_term(previous_term);
    }
  }
  lineage.set_leader_term(term);
  *lineage.mutable_last_record() = position;
}

void restart_terms(proto::ShardState& state) {
  for (proto::ShardSequences& sequences : *state.mutable_shard_sequences()) {
    sequences.clear_observed_term();
    sequences.clear_fence_term();
  }
  // Until the new log's first record, other shards observe this term.
  if (state.lineage().leader_term() == 0) return;
  state.mutable_lineage()->set_leader_term(1);
  for (proto::LogLineage::Recovery& recovery : *state.mutable_lineage()->mutable_recoveries()) {
    recovery.clear_term();
    recovery.clear_previous_term();
  }
}

}  // namespace nimbara
