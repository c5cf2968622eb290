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
  visit_prefetched(store_, grant.roots, PrefetchDepth::object, [&](ObjectId id) {
    if (is_online_player(store_.get(id))) grant.players.push_back(id);
  });
  grants_.push_back(std::move(grant));
}

void GrantQueue::add_missing_roots(const proto::Attach& attach, const RecentGrants& recent_grants,
                                   LogIndex index) {
  const std::pair last_position{
      LogIndex{attach.last_grant_index()},
      ObjectId{attach.last_grant_root() == 0 ? UINT64_MAX : attach.last_grant_root()}};
  const HashSet<std::uint64_t> higher_roots(attach.higher_grant_roots().begin(),
                                            attach.higher_grant_roots().end());
  std::vector<RecentGrants::Position> positions =
      recent_grants.collect_roots_after(SessionId{attach.session()}, last_position);
  std::erase_if(positions, [&](const RecentGrants::Position& position) {
    return position.first == last_position.first &&
           higher_roots.contains(to_number(position.second));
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
  PendingGrant& grant = grants_.front();
  constexpr std::size_t typical_chunk_root_count = 2'048;
  prefetch_with_data(
      store_, std::span(grant.roots).last(std::min(grant.roots.size(), typical_chunk_root_count)));
  MessageBuilder chunk;
  std::string encoding;
  std::size_t byte_count = 0;
  const auto has_objects = [&] { return !unsent_ids_.empty() || !grant.roots.empty(); };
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
  } else if (has_objects()) {
    header = group_position_;
    header.set_covered_slot(grant.coverage.covered_slot);
  } else {
    header.set_index(to_number(grant.index));
    header.set_covered_slot(grant.coverage.covered_slot);
    grants_.pop_front();
    started_roots_ = {};
    sent_players_ = {};
  }
  if (!is_continuation_) {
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
  for (const PendingGrant& grant : grants_) root_count += static_cast<double>(grant.roots.size());
  const auto started_count = static_cast<double>(sent_object_count_ + unsent_ids_.size());
  const double object_count = static_cast<double>(unsent_ids_.size()) +
                              root_count * started_count / static_cast<double>(started_root_count_);
  const double duration_s =
      to_seconds(now - start_time_) * object_count / static_cast<double>(sent_object_count_);
  return from_seconds(std::min(duration_s, to_seconds(1h)));
}

// A player's group may overtake others of its record, and then leaves the position unchanged: the
// node reports it in Attach.higher_grant_roots.
const Object& GrantQueue::choose_root(PendingGrant& grant) {
  const Object& lowest = store_.get(grant.roots.back());
  if (LogIndex{group_position_.index()} == lowest.grant_index) {
    for (auto& players = grant.players; !players.empty(); players.pop_back()) {
      if (sent_players_.contains(players.back())) continue;
      const Object& player = store_.get(players.back());
      if (player.grant_index != lowest.grant_index) break;
      return player;
    }
  }
  group_position_.set_index(to_number(lowest.grant_index));
  group_position_.set_last_root(to_number(lowest.id));
  return lowest;
}

void GrantQueue::start_group(PendingGrant& grant) {
  for (const ObjectId member : store_.collect_group(choose_root(grant))) {
    if (!grant.players.empty() && is_online_player(store_.get(member)))
      sent_players_.insert(member);
    started_roots_.insert(member);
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
  while (!grant.roots.empty() && started_roots_.erase(grant.roots.back()) != 0) {
    grant.roots.pop_back();
  }
}

}  // namespace nimbara::shard
