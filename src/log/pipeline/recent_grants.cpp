#include "log/pipeline/recent_grants.h"

#include <algorithm>
#include <ranges>

#include "coordinator/failure_detector.h"
#include "objects/data_prefetch.h"

namespace nimbara::shard {

void RecentGrants::handle_applied(const proto::Record& record, const ApplyResult& result) {
  track_steps(record, result);
  visit_prefetched(store_, result.granted_roots, PrefetchDepth::object, [&](ObjectId id) {
    const Object* root = find_owned_root(id);
    if (root == nullptr) return;
    SessionGrants& grants = sessions_[root->session];
    grants.positions.emplace_back(root->grant_index, id);
    if (grants.positions.size() <= max_recent_grant_count) return;
    grants.dropped_position = std::max(grants.dropped_position, grants.positions.front());
    grants.positions.pop_front();
  });
  sessions_.erase(result.closed_session);
}

void RecentGrants::track_steps(const proto::Record& record, const ApplyResult& result) {
  latest_coverage_ = {};
  if (result.verdict != proto::VERDICT_ACCEPTED) return;
  const proto::SessionRecord& session_record = record.session_record();
  if (session_record.has_batch())
    steps_.record_batch(SessionId{session_record.session()}, session_record.batch().header());
  if (result.granted_roots.empty() && !record.has_takeover()) return;

  const auto current_slot =
      static_cast<std::uint64_t>(std::chrono::microseconds{record.world_time_us()} /
                                 coordinator::get_step_duration(authority_.get_metadata()));
  if (record.has_takeover()) {
    latest_coverage_ =
        steps_.take_coverage(SessionId{record.takeover().session()}, result, current_slot);
  } else {
    const auto& imported_groups = record.import_entries().groups();
    latest_coverage_.covered_slot = imported_groups.empty()
                                        ? session_record.handoff().covered_slot()
                                        : imported_groups[0].covered_slot();
  }
  std::map<SessionId, std::vector<ObjectId>> roots_by_session;
  visit_prefetched(store_, result.granted_roots, PrefetchDepth::object, [&](ObjectId id) {
    if (const Object* root = find_owned_root(id)) roots_by_session[root->session].push_back(id);
  });
  for (const auto& [session, roots] : roots_by_session) {
    steps_.record_grant(session, authority_.get_metadata().index, roots, latest_coverage_,
                        current_slot);
  }
}

void RecentGrants::handle_state_replaced() {
  steps_.record_earlier_steps(authority_.get_metadata().steps);
  sessions_.clear();
  for (const Object& object : store_.get_elements()) {
    if (object.session == SessionId{}) continue;
    Position& position = sessions_[object.session].dropped_position;
    position = std::max(position, {object.grant_index, object.id});
  }
}

std::vector<RecentGrants::Position> RecentGrants::collect_roots_after(SessionId session,
                                                                      Position position) const {
  const auto grants = sessions_.find(session);
  if (grants == sessions_.end()) return {};
  std::vector<Position> positions;
  const auto add_if_later = [&](const Object& object) {
    const Position current{object.grant_index, object.id};
    if (object.session == session && current > position) positions.push_back(current);
  };
  if (position < grants->second.dropped_position) {
    for (ObjectIndex index = 0; index < store_.get_element_count(); ++index)
      add_if_later(store_.get_stale_element(index));
  } else {
    for (const auto& [index, id] : std::views::reverse(grants->second.positions)) {
      if (index < position.first) break;
      if (const Object* root = find_owned_root(id)) add_if_later(*root);
    }
  }
  std::ranges::sort(positions, std::greater{});
  positions.erase(std::unique(positions.begin(), positions.end()), positions.end());
  return positions;
}

const Object* RecentGrants::find_owned_root(ObjectId id) const {
  // A lookup would unpack a dormant group.
  const Object* root = store_.get_dormant_table().contains(id) ? nullptr : store_.find(id);
  return root != nullptr && root->session != SessionId{} ? root : nullptr;
}

}  // namespace nimbara::shard
