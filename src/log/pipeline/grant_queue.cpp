#include "log/pipeline/grant_queue.h"

#include <algorithm>

namespace nimbara::shard {

void GrantQueue::add_roots(std::vector<ObjectId> roots, LogIndex index, std::uint64_t covered_slot,
                           const HashSet<ObjectId>& advanced_roots) {
  std::ranges::sort(roots, std::greater{});
  grants_.push_back({index, covered_slot, std::move(roots), advanced_roots});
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
  if (positions.empty()) return;
  grants_.push_back({.index = index,
                     .advanced_roots = recent_grants.get_step_tracker().collect_advanced_roots(
                         SessionId{attach.session()})});
  for (const auto& [grant_index, id] : positions) grants_.back().roots.push_back(id);
}

std::string GrantQueue::take_chunk() {
  PendingGrant& grant = grants_.front();
  MessageBuilder chunk;
  std::string encoding;
  std::size_t byte_count = 0;
  const auto has_objects = [&] { return !unsent_ids_.empty() || !grant.roots.empty(); };
  // The node adopts nothing until a chunk ends with a group, so the second half starts none.
  while (has_objects() && byte_count < chunk_byte_count / (unsent_ids_.empty() ? 2 : 1)) {
    if (unsent_ids_.empty()) start_group(grant);
    encoder_.encode_object(store_.get(unsent_ids_.front()), Access::owner, encoding);
    unsent_ids_.pop_front();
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
    header.set_covered_slot(grant.covered_slot);
  } else {
    header.set_index(to_number(grant.index));
    header.set_covered_slot(grant.covered_slot);
    grants_.pop_front();
    started_roots_ = {};
  }
  if (!is_continuation_) {
    std::ranges::sort(advanced_roots_);
    header.mutable_advanced_roots()->Assign(advanced_roots_.begin(), advanced_roots_.end());
    advanced_roots_.clear();
  }
  return chunk.take_envelope(proto::FromReplica::kGrantFieldNumber, header);
}

void GrantQueue::start_group(PendingGrant& grant) {
  const Object& first = store_.get(grant.roots.back());
  group_position_.set_index(to_number(first.grant_index));
  group_position_.set_last_root(to_number(first.id));
  for (const ObjectId member : store_.collect_group(first)) {
    started_roots_.insert(member);
    if (grant.advanced_roots.contains(member)) advanced_roots_.push_back(to_number(member));
    unsent_ids_.push_back(member);
    std::ranges::copy(store_.collect_contents(member), std::back_inserter(unsent_ids_));
  }
  while (!grant.roots.empty() && started_roots_.erase(grant.roots.back()) != 0) {
    grant.roots.pop_back();
  }
}

}  // namespace nimbara::shard
