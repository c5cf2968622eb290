#include "tools/checker/evidence/timeline.h"

#include <algorithm>

namespace nimbara::bench {

proto::ControllerState SavedDetails::parse_controller_state() const {
  proto::ControllerState state;
  state.ParseFromString(data.controller_state());
  return state;
}

proto::ServerState SavedDetails::parse_server_state() const {
  proto::ServerState state;
  state.ParseFromString(data.server_state());
  return state;
}

SessionId ObjectTimeline::get_owner(Instant time) const {
  const auto next = std::ranges::upper_bound(grants, time, {}, &SavedGrant::time);
  return next == grants.begin() ? SessionId{} : std::prev(next)->session;
}

std::vector<ShardId> ObjectTimeline::list_shards(const Period& period) const {
  if (stays.empty()) return {get_allocating_shard(id)};
  std::vector<ShardId> shards;
  for (const ShardStay& stay : stays) {
    if (stay.period.overlaps(period)) shards.push_back(stay.shard);
  }
  return shards;
}

std::vector<ShardId> ObjectTimeline::follow_tombstones(ShardId first_shard, Instant time) const {
  std::vector<ShardId> shards{first_shard};
  for (const ShardId shard : list_shards({Instant::min(), time})) {
    // A return to `shard` replaces its tombstone.
    shards.erase(std::ranges::find(shards, shard), shards.end());
    shards.push_back(shard);
  }
  return shards;
}

bool ObjectTimeline::is_planned_handoff(std::size_t index) const {
  const SavedGrant& grant = grants[index];
  return grant.cause > GrantCause::dormancy && grant.session != grants[index - 1].session;
}

BatchNumber Timeline::find_batch(Instant time) const {
  const auto next = std::ranges::upper_bound(batches, time, {}, &SavedBatch::time);
  return std::max<std::ptrdiff_t>(next - batches.begin() - 1, 0);
}

std::size_t Timeline::find_round(BatchNumber batch) const {
  return std::ranges::lower_bound(rounds, batch, {}, &Round::last_batch) - rounds.begin();
}

const SavedAction* Timeline::find_action(ObjectId actor, std::uint64_t sequence) const {
  const auto entry = actions.find(actor);
  if (entry == actions.end()) return nullptr;
  const auto action = std::ranges::lower_bound(entry->second, sequence, {}, &SavedAction::sequence);
  return action != entry->second.end() && action->sequence == sequence ? &*action : nullptr;
}

std::vector<ObjectNumber> Timeline::collect_group(ObjectNumber object, BatchNumber batch) const {
  std::vector<ObjectNumber> members{object};
  for (std::size_t index = 0; index < members.size(); ++index) {
    const VersionCursor member(*this, members[index], batch);
    for (const std::uint64_t link : member.get_details().data.links()) {
      const ObjectNumber linked = find_object(ObjectId{link});
      if (linked != no_object && std::ranges::find(members, linked) == members.end()) {
        members.push_back(linked);
      }
    }
  }
  return members;
}

VersionCursor::VersionCursor(const Timeline& timeline, ObjectNumber object, BatchNumber batch)
    : batches_(timeline.batches.data()), last_run_(&timeline.objects[object].runs.back()) {
  enter_run(timeline.objects[object].runs.data());
  seek_batch(batch);
}

template <typename Predicate>
void VersionCursor::seek_while(Predicate is_batch_included) {
  const auto is_run_included = [&](const VersionRun& run) {
    return is_batch_included(run.first_batch);
  };
  constexpr std::ptrdiff_t max_linear_run_count = 4;
  if (last_run_ - run_ > max_linear_run_count && is_run_included(run_[max_linear_run_count])) {
    enter_run(std::partition_point(run_ + max_linear_run_count, last_run_ + 1, is_run_included) -
              1);
  }
  while (run_ != last_run_ && is_run_included(run_[1])) enter_run(run_ + 1);
  while (batch_ != run_->last_batch && is_batch_included(get_next_batch())) advance();
}

void VersionCursor::seek_batch(BatchNumber batch) {
  seek_while([&](BatchNumber candidate) { return candidate <= batch; });
}

void VersionCursor::seek_tick(Tick tick) {
  seek_while([&](BatchNumber candidate) { return batches_[candidate].tick <= tick; });
}

}  // namespace nimbara::bench
