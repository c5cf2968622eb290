#include "log/pipeline/grant_queue.h"

#include <algorithm>

#include "objects/data_prefetch.h"

namespace nimbara::shard {

void GrantQueue::add_roots(std::vector<ObjectId> roots, LogIndex index,
                           const StepTracker::Coverage& coverage) {
  std::ranges::sort(roots, std::greater{});
  add_grant({index, coverage, std::move(roots)});
}

void GrantQueue::add_grant(PendingGrant grant) {
  grant.unsent_roots.reserve(grant.roots.size());
  visit_prefetched(store_, grant.roots, PrefetchDepth::object, [&](ObjectId id) {
    grant.unsent_roots.insert(id);
    if (is_online_player(store_.get(id))) players_.emplace(grant.index, id);
  });
  grants_.push_back(std::move(grant));
}

std::deque<GrantQueue::PendingGrant>::iterator GrantQueue::find_grant(LogIndex index) {
  return std::ranges::lower_bound(grants_, index, {}, &PendingGrant::index);
}

void GrantQueue::prioritize_root(const Object& root) {
  const auto grant = find_grant(root.grant_index);
  if (grant != grants_.end() && grant->unsent_roots.contains(root.id))
    targets_.emplace(grant->index, root.id);
}

void GrantQueue::add_missing_roots(const proto::Attach& attach, const RecentGrants& recent_grants,
                                   LogIndex index) {
  const std::pair last_position{
      LogIndex{attach.last_grant_index()},
      ObjectId{attach.last_grant_root() == 0 ? UINT64_MAX : attach.last_grant_root()}};
  std::set<RecentGrants::Position> adopted_positions;
  for (int offset = 0; offset + 1 < attach.higher_grant_roots_size(); offset += 2) {
    adopted_positions.emplace(LogIndex{attach.higher_grant_roots(offset)},
                              ObjectId{attach.higher_grant_roots(offset + 1)});
  }
  std::vector<RecentGrants::Position> positions =
      recent_grants.collect_roots_after(SessionId{attach.session()}, last_position);
  std::erase_if(positions, [&](const RecentGrants::Position& position) {
    return adopted_positions.contains(position);
  });
  // A Grant has one coverage, so only the records without one share a Grant.
  const auto find_last_coverage = [&] {
    return recent_grants.get_step_tracker().find_coverage(SessionId{attach.session()},
                                                          positions.back().first);
  };
  while (!positions.empty()) {
    const StepTracker::Coverage* coverage = find_last_coverage();
    std::vector<ObjectId> roots;
    LogIndex last_index{};
    for (; !positions.empty() && find_last_coverage() == coverage; positions.pop_back()) {
      last_index = positions.back().first;
      roots.push_back(positions.back().second);
    }
    std::ranges::reverse(roots);
    add_grant({positions.empty() ? index : last_index,
               coverage != nullptr ? *coverage : StepTracker::Coverage{}, std::move(roots)});
  }
}

std::string GrantQueue::take_chunk(GrantWindow& window, Instant now) {
  if (sent_object_count_ == 0) start_time_ = now;
  if (!is_continuation_) group_grant_index_ = get_next_grant_index();
  PendingGrant& grant = *find_grant(group_grant_index_);
  constexpr std::size_t typical_chunk_root_count = 2'048;
  prefetch_with_data(
      store_, std::span(grant.roots).last(std::min(grant.roots.size(), typical_chunk_root_count)));
  MessageBuilder chunk;
  std::string encoding;
  std::size_t byte_count = 0;
  // A Grant has one coverage, so it has the groups of one PendingGrant.
  const auto has_objects = [&] {
    return !unsent_ids_.empty() || (!grant.roots.empty() && get_next_grant_index() == grant.index);
  };
  const std::size_t max_byte_count = std::min(chunk_byte_count, window.get_size());
  // The node adopts nothing until a chunk ends with a group, so the second half starts none.
  while (has_objects() && byte_count < max_byte_count / (unsent_ids_.empty() ? 2 : 1)) {
    if (unsent_ids_.empty()) start_group(grant);
    encoder_.encode_object(store_.get(unsent_ids_.front()), Access::owner, encoding);
    unsent_ids_.pop_front();
    ++sent_object_count_;
    chunk.add_bytes(proto::Grant::kObjectsFieldNumber, encoding);
    byte_count += encoding.size();
    if (unsent_ids_.empty() && is_continuation_) break;
  }
  is_continuation_ = !unsent_ids_.empty();
  proto::Grant header;
  if (is_continuation_) {
    header.set_is_partial(true);
  } else {
    header = std::exchange(position_, {});
    header.set_covered_slot(grant.coverage.covered_slot);
    for (; !grants_.empty() && grants_.front().roots.empty(); grants_.pop_front()) {
      header.set_index(to_number(grants_.front().index));
      header.clear_last_root();
    }
    std::ranges::sort(advanced_roots_);
    header.mutable_advanced_roots()->Assign(advanced_roots_.begin(), advanced_roots_.end());
    advanced_roots_.clear();
    for (const auto& [root, duration_us] : std::exchange(postponements_us_, {})) {
      proto::Grant::Postponement& postponement = *header.add_unsaved_postponements();
      postponement.set_root(root);
      postponement.set_duration_us(duration_us);
    }
  }
  header.set_receipt_number(window.record_chunk(byte_count, now));
  return chunk.take_envelope(proto::FromReplica::kGrantFieldNumber, header);
}

Duration GrantQueue::estimate_remaining_time(Instant now) const {
  if (sent_object_count_ == 0) return {};
  double root_count = 0;
  for (const PendingGrant& grant : grants_)
    root_count += static_cast<double>(grant.unsent_roots.size());
  const auto started_count = static_cast<double>(sent_object_count_ + unsent_ids_.size());
  const double object_count = static_cast<double>(unsent_ids_.size()) +
                              root_count * started_count / static_cast<double>(started_root_count_);
  const double duration_s =
      to_seconds(now - start_time_) * object_count / static_cast<double>(sent_object_count_);
  return from_seconds(std::min(duration_s, to_seconds(1h)));
}

LogIndex GrantQueue::get_next_grant_index() const {
  return get_urgent_roots().empty() ? grants_.front().index : get_urgent_roots().begin()->first;
}

void GrantQueue::start_group(PendingGrant& grant) {
  const bool is_urgent = !get_urgent_roots().empty();
  const Object& root =
      store_.get(is_urgent ? get_urgent_roots().begin()->second : grant.roots.back());
  if (!is_urgent) {
    position_.set_index(to_number(root.grant_index));
    position_.set_last_root(to_number(root.id));
  }
  for (const ObjectId member : store_.collect_group(root)) {
    grant.unsent_roots.erase(member);
    players_.erase({grant.index, member});
    targets_.erase({grant.index, member});
    ++started_root_count_;
    if (grant.coverage.advanced_roots.contains(member))
      advanced_roots_.push_back(to_number(member));
    if (const auto entry = grant.coverage.unsaved_postponements_us.find(member);
        entry != grant.coverage.unsaved_postponements_us.end()) {
      postponements_us_[to_number(member)] = entry->second;
    }
    unsent_ids_.push_back(member);
    std::ranges::copy(store_.collect_contents(member), std::back_inserter(unsent_ids_));
  }
  while (!grant.roots.empty() && !grant.unsent_roots.contains(grant.roots.back()))
    grant.roots.pop_back();
}

}  // namespace nimbara::shard
