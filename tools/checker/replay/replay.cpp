#include "tools/checker/replay/replay.h"

#include <utility>

#include "tools/checker/replay/slot_checker.h"

namespace nimbara::bench {

Replay::Replay(const proto::CreateWorld& expected_world, std::span<const proto::Status> final_reads,
               std::optional<ShardId> audited_shard, bool uses_scripted_trades,
               bool has_common_clock, Findings& findings)
    : state_(expected_world, final_reads, audited_shard, uses_scripted_trades, has_common_clock,
             findings) {
  world_.declare_initial_objects();
}

void Replay::apply_entry(ShardId shard, const proto::DumpEntry& entry,
                         const DecodedRecord& decoded_record, Instant time) {
  state_.decoded_record = &decoded_record;
  state_.shard = &state_.shards[to_number(shard)];
  state_.index = entry.index();
  if (state_.shard->final_read != nullptr &&
      state_.index > state_.shard->final_read->applied_index()) {
    checkpoints_.check_final_read(*std::exchange(state_.shard->final_read, nullptr));
  }
  if (entry.has_checkpoint()) {
    world_fields_.check_checkpoint(entry.checkpoint());
    return checkpoints_.check_checkpoint(entry.checkpoint());
  }
  // A feed may name an entry of Raft itself, but the entries of an election replace lost ones.
  if (!entry.has_record()) {
    if (!state_.shard->is_fenced && entry.term() == state_.shard->last_record_term)
      state_.shard->last_record_index = state_.index;
    return;
  }
  state_.time = std::max(state_.time, time);
  state_.world_time_us = entry.record().world_time_us();
  const auto [term, is_new_term] = state_.shard->term_ends.try_emplace(entry.term());
  if (is_new_term && term != state_.shard->term_ends.begin())
    std::prev(term)->second.next_index = state_.index;
  term->second.world_time_us = state_.world_time_us;
  state_.sealed_roots.clear();
  if (!state_.shard->is_fenced && !entry.record().has_fence_lost_records()) {
    state_.shard->last_record_index = state_.index;
    state_.shard->last_record_term = entry.term();
  }
  recoveries_.check_fenced_record(entry.record());
  recoveries_.apply_observations(entry);
  if (entry.verdict() == proto::VERDICT_ACCEPTED) {
    world_fields_.apply_record(entry.record());
    apply_record(entry);
  } else {
    sessions_.apply_rejection(entry);
  }
  districts_.check_departures(entry);
  margins_.check_margins();
  if (state_.is_audited()) state_.timeline.batches.back().byte_count += decoded_record.byte_count;
}

Timeline Replay::take_timeline() && {
  for (ReplayedShard& shard : state_.shards) {
    state_.shard = &shard;
    if (shard.final_read != nullptr) checkpoints_.check_final_read(*shard.final_read);
  }
  for (ObjectNumber number = 0; number < state_.objects.size(); ++number)
    versions_.close_run(number);
  state_.shard = &state_.shards[to_number(state_.audited_shard.value_or(state_.shard->id))];
  movement_.check_resting_bodies();
  return std::move(state_.timeline);
}

void Replay::apply_record(const proto::DumpEntry& entry) {
  const proto::Record& record = entry.record();
  switch (record.type_case()) {
    case proto::Record::kSessionRecord:
      return apply_session_record(entry);
    case proto::Record::kTakeover:
      return handoffs_.apply_takeover(entry);
    case proto::Record::kWake:
      return handoffs_.apply_wake(entry);
    case proto::Record::kImportEntries:
      return districts_.apply_import(entry);
    case proto::Record::kReleaseEntries:
      districts_.apply_release(record.release_entries());
      break;
    case proto::Record::kStoreChunk:
      state_.movement_limits.add_chunk(record.store_chunk().data());
      break;
    case proto::Record::kChangeDefinition:
      return world_.change_definition(entry);
    case proto::Record::kReserveRows:
      world_.reserve_rows(record.reserve_rows());
      break;
    case proto::Record::kCreateRows:
      return world_.create_rows(entry);
    case proto::Record::kCreateWorld:
      world_.create_world(record.create_world());
      break;
    case proto::Record::kOpenSession:
      sessions_.open_session(record.open_session());
      break;
    case proto::Record::kChangeMap:
      handoffs_.install_map(record.change_map());
      break;
    case proto::Record::kActivateRules:
      state_.shard->rules_version =
          std::max(state_.shard->rules_version, record.activate_rules().version());
      break;
    case proto::Record::kRecoverMessages:
      messages_.recover_messages(record.recover_messages());
      break;
    case proto::Record::kDecideKeyClaims:
      keys_.decide_key_claims(record.decide_key_claims());
      break;
    case proto::Record::kFenceLostRecords:
      recoveries_.fence_lost_records(record.fence_lost_records());
      break;
    case proto::Record::kFenceShard:
      recoveries_.fence_shard(record.fence_shard());
      break;
    case proto::Record::kObserveShard:
      recoveries_.observe_shard(record.observe_shard());
      break;
    case proto::Record::kFinishReconciliation:
      state_.shard->is_fenced = false;
      state_.shard->last_record_index = state_.index;
      state_.shard->last_record_term = entry.term();
      break;
    case proto::Record::kChangePlayerSlots:
      change_player_slots(record.change_player_slots(), state_);
      break;
    case proto::Record::kChangeUser:
      messages_.redirect_message(record.change_user());
      break;
    case proto::Record::kClaimKey:
      keys_.claim_key(record.claim_key());
      break;
    default:
      break;
  }
  grants_.apply_grants(entry, {});
}

void Replay::apply_session_record(const proto::DumpEntry& entry) {
  const proto::SessionRecord& record = entry.record().session_record();
  const auto id = state_.to_city_id<SessionId>(record.session());
  sessions_.check_sequence(entry, id);
  if (record.has_handoff()) {
    handoffs_.apply_handoff(entry, record.handoff());
  } else {
    apply_batch(record.batch(), id);
    grants_.apply_grants(entry, {});
    for (const proto::Handoff& seal : record.batch().seals()) handoffs_.apply_handoff(entry, seal);
  }
  if (!record.batch().transactions().empty() || !state_.sealed_roots.empty())
    messages_.route_messages();
}

void Replay::apply_batch(const proto::Batch& batch, SessionId session) {
  versions_.begin_batch(batch.header(), session);
  fences_.check_fences(batch, session);
  for (const proto::Transaction& transaction : batch.transactions())
    transactions_.apply_transaction(transaction);
  events_.record_events(batch);
  tombstones_.send_deletion_notices();
  movement_.apply_movement(batch, session);
  versions_.finish_touched_objects();
}

}  // namespace nimbara::bench
