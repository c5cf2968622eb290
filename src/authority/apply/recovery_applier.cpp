#include "authority/apply/recovery_applier.h"

#include <algorithm>

#include "authority/state/cut_verification.h"
#include "core/recovery_term.h"
#include "objects/rejection.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

std::uint32_t skip_ids(std::uint32_t last_number, std::uint32_t max_number) {
  constexpr std::uint32_t unused_range_divisor = 64;
  return last_number + (max_number - std::min(last_number, max_number)) / unused_range_divisor;
}

// A route issues less than one sequence per microsecond, so `wall_time_us` also exceeds the
// sequences that followed an earlier recovery that this log has lost.
std::uint64_t skip_sequences(std::uint64_t last_sequence, std::int64_t wall_time_us) {
  constexpr std::uint64_t min_skipped_count = std::uint64_t{1} << 32U;
  return std::max(last_sequence + min_skipped_count,
                  static_cast<std::uint64_t>(std::max<std::int64_t>(wall_time_us, 0)));
}

}  // namespace

void RecoveryApplier::fence_lost_records(const proto::FenceLostRecords& record,
                                         std::int64_t wall_time_us) {
  for (auto& [id, session] : metadata_.sessions) session.set_is_closed(true);
  result_.has_closed_sessions = true;
  metadata_.last_session =
      SessionId{skip_ids(to_number(metadata_.last_session), max_session_number)};
  metadata_.last_counter = skip_ids(metadata_.last_counter, max_object_counter);
  const Rules rules{metadata_.rules_version};
  if (rules.skips_lost_world_field_versions) {
    metadata_.world_fields.reserve_version(metadata_.world_fields.get_highest_version() +
                                           world_field_epoch_step);
  }
  const std::size_t shard_count = get_shard_count(*metadata_.definition);
  if (shard_count == 1) return;
  TransferState& transfers = metadata_.transfers;
  if (record.recovery_id() != 0) {
    if (rules.saves_recovery_terms)
      transfers.surviving_term = Term{get_served_position(metadata_).term()};
    transfers.surviving_index = get_last_served_index(metadata_);
    transfers.recovery_ids.push_back(record.recovery_id());
  } else {
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      if (shard == metadata_.definition->shard()) continue;
      proto::ShardSequences& sequences = transfers.edit_sequences(ShardId{shard});
      sequences.set_last_forwarded(skip_sequences(sequences.last_forwarded(), wall_time_us));
      sequences.set_last_sealed_group(skip_sequences(sequences.last_sealed_group(), wall_time_us));
    }
  }
  transfers.is_fenced = true;
}

void RecoveryApplier::fence_shard(const proto::FenceShard& record) {
  check_other_shard(*metadata_.definition, record.shard());
  proto::ShardSequences& sequences = metadata_.transfers.edit_sequences(ShardId{record.shard()});
  for (const std::uint64_t id : record.recovery_ids()) {
    if (std::ranges::count(sequences.recovery_ids(), id) == 0) sequences.add_recovery_ids(id);
  }
  sequences.set_fence_term(std::max(sequences.fence_term(), record.term()));
}

void RecoveryApplier::observe_shard(const proto::ObserveShard& record) {
  check_other_shard(*metadata_.definition, record.shard());
  proto::ShardSequences& sequences = metadata_.transfers.edit_sequences(ShardId{record.shard()});
  sequences.set_observed_index(std::max(sequences.observed_index(), record.index()));
  sequences.set_observed_term(std::max(sequences.observed_term(), record.term()));
}

// The dependencies on a recovered shard must not grow after its FenceShard.
void RecoveryApplier::check_observations(const proto::SessionRecord& record) const {
  for (const proto::ObserveShard& observation : record.observations()) {
    check_other_shard(*metadata_.definition, observation.shard());
    const proto::ShardSequences& saved =
        metadata_.transfers.get_sequences(ShardId{observation.shard()});
    // A node mostly repeats what its leader has saved. After the recovery, indexes are reused.
    const bool is_saved = !has_recovery_between(observation.term(), saved.observed_term()) &&
                          observation.term() <= saved.observed_term() &&
                          observation.index() <= saved.observed_index();
    if (is_saved || !has_recovery_between(observation.term(), saved.fence_term())) continue;
    throw_rejection(proto::VERDICT_STALE_OBSERVATION,
                    "the node has read shard {} in term {}, before its forced recovery",
                    observation.shard(), observation.term());
  }
}

void RecoveryApplier::lift_fence() {
  metadata_.transfers.is_fenced = false;
  metadata_.transfers.surviving_index = {};
  metadata_.transfers.surviving_term = {};
}

}  // namespace nimbara
