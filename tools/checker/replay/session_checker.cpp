#include "tools/checker/replay/session_checker.h"

#include <utility>

namespace nimbara::bench {

using enum Promise;

void SessionChecker::open_session(const proto::OpenSession& open) {
  const auto id = state_.to_city_id<SessionId>(++state_.shard->last_session);
  proto::Session& session = state_.shard->open_sessions[id];
  session.set_id(state_.shard->last_session);
  session.set_node_name(open.node_name());
  session.set_credential_name(open.credential_name());
  session.set_nonce(open.nonce());
  state_.timeline.sessions[id] = {open.node_name(), {state_.time, Instant::max()}};
}

void SessionChecker::check_sequence(const proto::DumpEntry& entry, SessionId id) {
  const proto::SessionRecord& record = entry.record().session_record();
  const std::uint64_t previous_term =
      std::exchange(state_.shard->session_record_term, entry.term());
  const bool has_leader_changed = previous_term != 0 && previous_term != entry.term();
  state_.findings.add_coverage(Coverage::leader_change, has_leader_changed);
  if (has_leader_changed) state_.timeline.leader_change_times.push_back(state_.time);
  if (const auto session = state_.shard->open_sessions.find(id);
      session == state_.shard->open_sessions.end()) {
    state_.report({write_fencing, atomic_handoff}, "accepted a record of closed session {}", id);
  } else {
    const std::uint64_t last_sequence = session->second.last_sequence();
    if (record.sequence() != last_sequence + 1) {
      state_.report({record.sequence() <= last_sequence ? no_duplicate : crash_survival},
                    "accepted sequence {} of session {} after sequence {}", record.sequence(), id,
                    last_sequence);
    }
    session->second.set_last_sequence(record.sequence());
  }
}

void SessionChecker::apply_rejection(const proto::DumpEntry& entry) {
  if (!entry.grants().empty()) state_.report({exact_replay}, "a rejected record has grants");
  if (entry.record().has_import_entries()) {
    state_.report({atomic_handoff}, "an import is rejected: {}", entry.rejection_detail());
  }
  if (!entry.record().has_session_record()) return;
  const proto::SessionRecord& record = entry.record().session_record();
  const auto session =
      state_.shard->open_sessions.find(state_.to_city_id<SessionId>(record.session()));
  const bool is_open = session != state_.shard->open_sessions.end();
  if (entry.verdict() == proto::VERDICT_DUPLICATE) {
    if (is_open && record.sequence() > session->second.last_sequence()) {
      state_.report({complete_log}, "new sequence {} of session {} is marked as a duplicate",
                    record.sequence(), record.session());
    }
    return;
  }
  state_.findings.add_coverage(Coverage::stale_write_rejected,
                               !is_open || entry.verdict() == proto::VERDICT_STALE_EPOCH);
  for (const DecodedRow& row : state_.decoded_record->rows) {
    state_.timeline.rejected_versions.emplace(row.id, Tick{record.batch().header().tick()});
  }
  if (!is_open) return;
  state_.timeline.rejections.push_back(
      {state_.time, session->first,
       fmt::format("{}: the log rejected a record of open session {} with {} ({})",
                   state_.describe_position(), record.session(),
                   proto::Verdict_Name(entry.verdict()), entry.rejection_detail())});
  state_.close_session(session->first);
}

}  // namespace nimbara::bench
