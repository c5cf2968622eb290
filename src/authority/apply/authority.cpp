#include "authority/apply/authority.h"

#include <algorithm>

#include "authority/apply/batch_applier.h"
#include "authority/apply/chunk_rules.h"
#include "authority/apply/grant_assigner.h"
#include "authority/apply/import_applier.h"
#include "authority/apply/key_registrar.h"
#include "authority/apply/message_router.h"
#include "authority/apply/outbox_writer.h"
#include "authority/apply/reconciliation_applier.h"
#include "authority/apply/recovery_applier.h"
#include "authority/apply/row_applier.h"
#include "authority/apply/user_applier.h"
#include "authority/apply/world_installer.h"
#include "authority/state/log_lineage.h"
#include "core/limits.h"
#include "core/planted_bugs.h"

namespace nimbara {
namespace {

void move_cursor(const proto::LogCursor& cursor, std::map<std::string, LogIndex>& cursors) {
  constexpr std::size_t max_cursor_count = 16;
  if (cursor.index() == 0) {
    cursors.erase(cursor.reader());
    return;
  }
  if (cursor.reader().size() > max_unique_key_byte_count ||
      (cursors.size() >= max_cursor_count && !cursors.contains(cursor.reader()))) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                    "a reader's name has more than {} bytes, or the log has {} readers already",
                    max_unique_key_byte_count, max_cursor_count);
  }
  cursors[cursor.reader()] = LogIndex{cursor.index()};
}

void change_player_slots(const proto::ChangePlayerSlots& change,
                         SharedIdMap<std::uint64_t>& slots) {
  for (const std::uint64_t character : change.released_characters())
    slots.erase(ObjectId{character});
  for (const proto::PlayerSlot& slot : change.granted_slots())
    slots.put(ObjectId{slot.character()}, slot.ticket());
}

void pack_dormant_groups(const ApplyResult& result, ObjectStore& store) {
  std::vector<ObjectId> candidate_ids = result.granted_roots;
  for (const ApplyResult::Change& change : result.changes) {
    if (!change.before) candidate_ids.push_back(change.id);
  }
  store.pack_dormant_groups(candidate_ids);
}

// The first leader's time identifies the city, so it moves to index 0 before its eviction.
void add_leader_start(LogIndex index, std::int64_t wall_time_us, ShardMetadata& metadata) {
  auto& starts = metadata.leader_starts;
  starts[index] = wall_time_us;
  if (starts.size() == max_leader_start_count &&
      Rules{metadata.rules_version}.keeps_first_leader_start)
    starts.try_emplace(LogIndex{}, starts.begin()->second);
  if (starts.size() > max_leader_start_count) starts.erase(starts.upper_bound(LogIndex{}));
}

}  // namespace

ApplyResult Authority::apply(LogIndex index, const proto::Record& record) {
  state_.metadata.index = index;
  state_.metadata.world_time_us =
      std::clamp(record.world_time_us(), state_.metadata.world_time_us, max_world_time_us);
  if (record.is_leader_start()) add_leader_start(index, record.wall_time_us(), state_.metadata);
  ApplyResult result;
  try {
    dispatch(record, result);
  } catch (Rejection& rejection) {
    result = {.verdict = rejection.verdict,
              .rejection_detail = std::move(rejection.detail),
              .rejected_transaction_index = rejection.transaction_index};
    const SessionId session{record.session_record().session()};
    if (state_.find_open_session(session) != nullptr) {
      state_.metadata.sessions.at(session).set_is_closed(true);
      result.closed_session = session;
    }
  }
  extend_lineage(index, record, Rules{state_.metadata.rules_version}, state_.metadata.lineage);
  pack_dormant_groups(result, state_.store);
  if (record.has_create_world()) live_objects_ = LiveObjectIndex(state_.store);
  live_objects_.count_changes(state_.store, result);
  if (is_bug_planted("checkpoint_cuts_a_trade")) planted_last_changes_ = result.changes;
  return result;
}

AuthoritySnapshot Authority::take_snapshot() const {
  const std::span<const Object> objects = state_.store.get_elements();
  return take_snapshot({objects.begin(), objects.end()});
}

AuthoritySnapshot Authority::take_snapshot(std::vector<Object> objects) const {
  AuthoritySnapshot snapshot{.metadata = state_.metadata,
                             .objects = std::move(objects),
                             .dormant_groups = state_.store.get_dormant_table().get_packed_groups(),
                             .pages = {state_.store.get_dormant_table().get_records(),
                                       state_.indexes, state_.rows, state_.console}};
  snapshot.messages.reserve(state_.store.get_messages().size());
  // Loading appends each message to its target's queue, so this order restores the queues.
  const MessageTable& table = state_.store.get_message_table();
  for (ObjectId target{}; snapshot.messages.size() < table.get_messages().size();
       target = get_successor(target)) {
    target = table.find_next_target(target).value_or(target);
    for (const auto& queued : table.collect_queue(target))
      snapshot.messages.push_back(table.get_messages().at(queued.id));
  }
  if (is_bug_planted("checkpoint_cuts_a_trade")) {
    // As a copy that races with the last batch would: the payment is in, the item has not moved.
    for (const ApplyResult::Change& change : planted_last_changes_) {
      const Object* item = state_.store.find(change.id);
      if (item != nullptr && change.before && !item->is_root() &&
          !state_.store.get_dormant_table().contains(item->id)) {
        snapshot.objects[state_.store.get_index(*item)].holder = change.before->holder;
      }
    }
  }
  return snapshot;
}

void Authority::dispatch(const proto::Record& record, ApplyResult& result) {
  if (record.has_create_world() == (state_.metadata.definition != nullptr) ||
      (record.has_create_world() && !record.observations().empty())) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "create_world must be the first record");
  }
  for (const proto::ObserveShard& observation : record.observations())
    RecoveryApplier(state_, result).observe_shard(observation);
  switch (record.type_case()) {
    case proto::Record::kSessionRecord:
      return apply_session_record(record.session_record(), result);
    case proto::Record::kCreateWorld:
      return WorldInstaller(state_, result).create_world(record.create_world());
    case proto::Record::kOpenSession:
      return open_session(record.open_session(), result);
    case proto::Record::kChangeMap:
      return GrantAssigner(state_, result).install_map(record.change_map(), SessionId{});
    case proto::Record::kTakeover:
      return GrantAssigner(state_, result).apply_takeover(record.takeover());
    case proto::Record::kWake:
      return GrantAssigner(state_, result).wake_group(ObjectId{record.wake().object()});
    case proto::Record::kClaimKey:
      return KeyRegistrar(state_, result).claim_key(record.claim_key());
    case proto::Record::kChangePlayerSlots:
      return change_player_slots(record.change_player_slots(), state_.metadata.player_slots);
    case proto::Record::kChangeUser:
      return UserApplier(state_, result).change_user(record.change_user());
    case proto::Record::kDecideKeyClaims:
      return KeyRegistrar(state_, result).decide_claims(record.decide_key_claims());
    case proto::Record::kChangeDefinition:
      return WorldInstaller(state_, result).change_definition(record.change_definition());
    case proto::Record::kStoreChunk:
      return store_chunk(record.store_chunk().data(), *state_.metadata.definition,
                         state_.metadata.asset_chunks);
    case proto::Record::kFillIndexes:
      return WorldInstaller(state_, result).fill_indexes(record.fill_indexes());
    case proto::Record::kReserveRows:
      return RowApplier(state_, result).reserve_rows(record.reserve_rows());
    case proto::Record::kCreateRows:
      return RowApplier(state_, result).create_rows(record.create_rows());
    case proto::Record::kChangeConsole:
      result.verdict = state_.console.apply_change(record.change_console());
      return;
    case proto::Record::kMergeWorldFields:
      return state_.metadata.world_fields.merge_fields(record.merge_world_fields());
    case proto::Record::kReserveWorldFieldVersion:
      return state_.metadata.world_fields.reserve_version(
          record.reserve_world_field_version().version());
    case proto::Record::kReadBarrier:
      return;
    case proto::Record::kMoveCursor:
      return move_cursor(record.move_cursor(), state_.metadata.cursors);
    case proto::Record::kImportEntries:
      return ImportApplier(state_, result).apply_import(record.import_entries());
    case proto::Record::kReleaseEntries:
      return OutboxWriter(state_, result).apply_release(record.release_entries());
    case proto::Record::kRecoverMessages:
      return MessageRouter(state_, result).recover_messages(record.recover_messages());
    case proto::Record::kFenceLostRecords:
      return RecoveryApplier(state_, result)
          .fence_lost_records(record.fence_lost_records(), record.wall_time_us());
    case proto::Record::kFenceShard:
      return RecoveryApplier(state_, result).fence_shard(record.fence_shard());
    case proto::Record::kObserveShard:
      return RecoveryApplier(state_, result).observe_shard(record.observe_shard());
    case proto::Record::kRetireLostRoot:
      return ReconciliationApplier(state_, result).retire_lost_root(record.retire_lost_root());
    case proto::Record::kDiscardDuplicates:
      return ReconciliationApplier(state_, result).discard_duplicates(record.discard_duplicates());
    case proto::Record::kRedirectTombstone:
      return ReconciliationApplier(state_, result).redirect_tombstone(record.redirect_tombstone());
    case proto::Record::kRestoreReferences:
      return ReconciliationApplier(state_, result).restore_references(record.restore_references());
    case proto::Record::kCancelLostLoan:
      return ReconciliationApplier(state_, result).cancel_lost_loan(record.cancel_lost_loan());
    case proto::Record::kFinishReconciliation:
      return RecoveryApplier(state_, result).lift_fence();
    case proto::Record::kRevokeCredential:
      state_.metadata.revoked_credentials.insert(record.revoke_credential().name());
      return;
    case proto::Record::kActivateRules:
      check_rules_version(record.activate_rules().version());
      state_.metadata.rules_version =
          std::max(state_.metadata.rules_version, record.activate_rules().version());
      return;
    default:
      break;
  }
  throw_rejection(proto::VERDICT_MALFORMED, "the record has no known type");
}

void Authority::open_session(const proto::OpenSession& open, ApplyResult& result) {
  for (const auto& [id, session] : state_.metadata.sessions) {
    if (!session.is_closed() && session.nonce() == open.nonce()) {
      result = {.verdict = proto::VERDICT_DUPLICATE, .opened_session = id};
      return;
    }
  }
  if (to_number(state_.metadata.last_session) == max_session_number) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "all {} session ids are used",
                    max_session_number);
  }
  result.opened_session = state_.metadata.last_session =
      get_successor(state_.metadata.last_session);
  proto::Session& session = state_.metadata.sessions[state_.metadata.last_session];
  session.set_id(to_number(state_.metadata.last_session));
  session.set_node_name(open.node_name());
  session.set_credential_name(open.credential_name());
  session.set_nonce(open.nonce());
}

void Authority::apply_session_record(const proto::SessionRecord& record, ApplyResult& result) {
  const auto entry = state_.metadata.sessions.find(SessionId{record.session()});
  const bool is_listed = entry != state_.metadata.sessions.end();
  // A rejection closes the session, so every sequence up to last_sequence was accepted.
  if (is_listed && record.sequence() <= entry->second.last_sequence()) {
    result.verdict = proto::VERDICT_DUPLICATE;
    return;
  }
  if (!is_listed || entry->second.is_closed()) {
    if (is_bug_planted("no_fencing") && record.has_batch()) {
      proto::Session closed_session;
      closed_session.set_id(record.session());
      return BatchApplier(state_, result).apply_batch(closed_session, record, observer_);
    }
    throw_rejection(proto::VERDICT_SESSION_CLOSED, "session {} is not open", record.session());
  }
  proto::Session& session = entry->second;
  if (record.sequence() != session.last_sequence() + 1) {
    throw_rejection(proto::VERDICT_SEQUENCE_GAP, "sequence {} does not follow {}",
                    record.sequence(), session.last_sequence());
  }
  RecoveryApplier(state_, result).check_observations(record);
  if (record.has_batch()) {
    BatchApplier(state_, result).apply_batch(session, record, observer_);
  } else if (record.has_handoff()) {
    GrantAssigner(state_, result).apply_handoff(entry->first, record.handoff());
  } else {
    throw_rejection(proto::VERDICT_MALFORMED, "the session record has no known type");
  }
  session.set_last_sequence(record.sequence());
  for (const proto::ObserveShard& observation : record.observations())
    RecoveryApplier(state_, result).observe_shard(observation);
}

}  // namespace nimbara
