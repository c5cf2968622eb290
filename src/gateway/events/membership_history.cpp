// A gateway sees a character's memberships once per frame, so it can't always order an event
// against a change in the same frame, loan, stall or switch:
// - After a removal from the event's channel, the client gets the gap flag.
// - After both a join and the matching removal in any channel, it gets the flag, unless it gets the
//   event as a member.
// - After a join, it gets the event if the world clocks put it after the join, and otherwise the
//   flag. Another shard's event from over 1 s before the join is observed always becomes the flag.
//
// A switch within 15 s after a removal raises the flag if any channel of which the character is no
// member has an event during the switch.
#include "gateway/events/membership_history.h"

#include <algorithm>

#include "core/planted_bugs.h"

namespace nimbara::gateway {
namespace {

using enum AudienceRelation;

constexpr std::size_t max_stored_removal_count = 32;
// A shard's world clock stands still during its outage. So the time of a join may be too early, and
// decides no event of another shard from longer than this before the join was observed.
constexpr Duration max_clock_ordered_interval = 1s;

}  // namespace

void MembershipHistory::observe_character(const RootCopy& character, Instant now) {
  const FeedPoint& point = character.confirmed_point;
  const ChangeInterval interval{confirmed_point_, {now, point.shard, point.index}};
  const Instant previous_copy_time = std::exchange(copy_time_, std::max(copy_time_, point.time));
  const bool has_new_loan =
      std::exchange(loan_count_, character.loan_count) != character.loan_count;
  // A borrower may change the memberships, so those of a lent character are as old as the loan.
  if (!character.object.is_lent()) {
    confirmed_point_ = {copy_time_, point.shard, point.index};
  } else if (has_new_loan || !confirmed_point_) {
    confirmed_point_ = {.time = previous_copy_time};
  }

  if (observed_data_ == character.object.data) return;
  const auto previous_data = std::exchange(observed_data_, character.object.data);
  if (previous_data && previous_data->controller_state() == observed_data_->controller_state())
    return;
  proto::ControllerState state;
  if (!state.ParseFromString(observed_data_->controller_state())) state.Clear();
  const ObjectId spectated_id{state.spectated()};
  if (std::exchange(spectated_id_, spectated_id) != spectated_id)
    spectate_time_ = interval.start.value_or(FeedPoint{}).time;
  state.mutable_join_world_times_us()->Resize(state.channels_size(), 0);
  update_memberships(state, interval);
}

void MembershipHistory::update_memberships(const proto::ControllerState& state,
                                           const ChangeInterval& interval) {
  Memberships ended_memberships = std::exchange(memberships_, {});
  for (int index = 0; index < state.channels_size(); ++index) {
    const std::int64_t join_time_us = state.join_world_times_us(index);
    const auto earlier = ended_memberships.find(state.channels(index));
    if (earlier != ended_memberships.end() && earlier->second.join_world_time_us == join_time_us) {
      memberships_.insert(ended_memberships.extract(earlier));
    } else if (!interval.start && join_time_us > resumed_join_time_us_) {
      // The join may have ended a wait of any length at the previous gateway.
      memberships_[state.channels(index)] = {
          join_time_us, {FeedPoint{.shard = interval.end.shard}, interval.end}};
    } else {
      memberships_[state.channels(index)] = {join_time_us, interval};
    }
  }
  const std::uint64_t removal_count = state.channel_removal_count();
  const std::uint64_t previous_count =
      std::exchange(removal_count_, removal_count).value_or(removal_count);
  const bool has_unobserved_membership = removal_count - previous_count != ended_memberships.size();
  if (ended_memberships.empty() && !has_unobserved_membership) return;
  if (is_bug_planted("removal_skips_event")) return;
  add_removal({interval, previous_count, std::move(ended_memberships), has_unobserved_membership});
}

// Above the limit, the oldest removal becomes an unobserved part of its successor.
void MembershipHistory::add_removal(Removal removal) {
  removals_.push_back(std::move(removal));
  if (removals_.size() <= max_stored_removal_count) return;
  removals_[1] = {.interval = {.end = removals_[1].interval.end},
                  .previous_removal_count = removals_[0].previous_removal_count,
                  .has_unobserved_membership = true};
  removals_.erase(removals_.begin());
}

AudienceRelation MembershipHistory::find_relation(const EventWindow::Entry& entry) const {
  if (!confirmed_point_ || !confirmed_point_->includes_event(entry)) return pending;
  AudienceRelation relation = compare_with_join(memberships_, entry);
  for (const Removal& removal : removals_) {
    if (relation == inside) break;
    const auto& [start, end] = removal.interval;
    if (end.precedes_event(entry)) continue;
    const bool is_before_removal = start && start->includes_event(entry);
    const AudienceRelation join_relation = compare_with_join(removal.ended_memberships, entry);
    if (join_relation != outside) {
      relation = is_before_removal ? join_relation : unknown;
    } else if (removal.has_unobserved_membership && !is_before_removal) {
      relation = unknown;
    }
  }
  return relation;
}

// A client chooses the positions that it resumes from, so an event may precede every observation.
// The saved time of the join then decides.
AudienceRelation MembershipHistory::compare_with_join(const Memberships& memberships,
                                                      const EventWindow::Entry& entry) {
  const proto::Event& event = entry.event.event();
  const auto membership = memberships.find(event.channel());
  if (membership == memberships.end()) return outside;
  const std::int64_t join_time_us = membership->second.join_world_time_us;
  const auto& [start, end] = membership->second.join;
  if (start && start->includes_event(entry)) return outside;
  if (event.world_time_us() == join_time_us) return inside;  // The join's transaction emitted it.
  // An outage of the log can delay the save by seconds, or set its clock back.
  const std::int64_t save_time_us = std::max(event.world_time_us(), entry.event.world_time_us());
  if (end.precedes_event(entry))
    return save_time_us >= join_time_us - max_clock_offset_us ? inside : unknown;
  const bool are_clocks_comparable = !start ||
                                     std::max(start->time, Instant{entry.earliest_time}) >=
                                         end.time - max_clock_ordered_interval ||
                                     (start->is_in_shard_of(entry) && end.is_in_shard_of(entry));
  return are_clocks_comparable && save_time_us >= join_time_us ? inside : unknown;
}

std::uint64_t MembershipHistory::get_settled_removal_count(Instant now) const {
  const auto first_recent = std::ranges::partition_point(removals_, [&](const Removal& removal) {
    return removal.interval.end.time <= now - event_retention;
  });
  return first_recent == removals_.end() ? removal_count_.value_or(0)
                                         : first_recent->previous_removal_count;
}

std::int64_t MembershipHistory::get_settled_join_time_us() const {
  std::int64_t time_us = 0;
  for (const auto& [channel, membership] : memberships_) {
    if (!membership.join.start ||
        membership.join.end.time <= confirmed_point_.value_or(FeedPoint{}).time)
      time_us = std::max(time_us, membership.join_world_time_us);
  }
  return time_us;
}

}  // namespace nimbara::gateway
