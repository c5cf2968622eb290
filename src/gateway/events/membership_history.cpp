// The character's copy has its latest memberships. Each earlier state follows by undoing the
// changes, which the city streams carry like events. An event is ordered against a change:
// - in the change's own shard, by their positions in its log;
// - in another shard, by the barrier that this shard has saved for the change;
// - if that shard was unreachable, by what either leader knew of the other's log. An event that
//   neither leader's knowledge orders raises the gap flag.
#include "gateway/events/membership_history.h"

#include <algorithm>

#include "core/planted_bugs.h"
#include "protocol/codec/event_index.h"

namespace nimbara::gateway {
namespace {

using enum AudienceRelation;

constexpr std::size_t max_bound_count = 32;

enum class EventOrder : std::uint8_t { before_change, after_change, unordered };

EventOrder compare_with_change(const proto::FeedEvent& event, const proto::FeedEvent& change) {
  using enum EventOrder;
  if (event.shard() == change.shard()) {
    return std::pair(event.index(), event.position()) < std::pair(change.index(), change.position())
               ? before_change
               : after_change;
  }
  const ShardId shard{event.shard()};
  const LogIndex barrier_index =
      get_known_index(change.membership_change().version().barrier_indexes(), shard);
  if (LogIndex{event.index()} <=
      std::max(barrier_index, get_known_index(change.known_indexes(), shard))) {
    return before_change;
  }
  return barrier_index != LogIndex{} ||
                 follows_position(event, ShardId{change.shard()}, LogIndex{change.index()})
             ? after_change
             : unordered;
}

}  // namespace

void MembershipHistory::observe_character(const RootCopy& character) {
  const FeedPoint& point = character.confirmed_point;
  const Instant previous_confirmed_time = confirmed_point_.value_or(FeedPoint{}).time;
  const Instant previous_copy_time = std::exchange(copy_time_, std::max(copy_time_, point.time));
  const bool has_new_loan =
      std::exchange(loan_count_, character.loan_count) != character.loan_count;
  // A borrower may change the memberships, so those of a lent character are as old as the loan.
  if (!character.object.is_lent()) {
    confirmed_point_ = {copy_time_, point.shard, point.index};
  } else if (has_new_loan || !confirmed_point_) {
    confirmed_point_ = {.time = previous_copy_time};
  }

  character_id_ = character.object.id;
  if (observed_data_ == character.object.data) return add_bound(point);
  const auto previous_data = std::exchange(observed_data_, character.object.data);
  if (!previous_data || previous_data->controller_state() != observed_data_->controller_state()) {
    const ObjectId spectated_id = get_spectated_id();
    if (!state_.ParseFromString(observed_data_->controller_state())) state_.Clear();
    state_.clear_fields();
    state_.clear_trade_offers();
    if (get_spectated_id() != spectated_id) spectate_time_ = previous_confirmed_time;
  }
  add_bound(point);
}

// A second shard's bound serves while the first shard is down.
void MembershipHistory::add_bound(const FeedPoint& point) {
  const std::uint64_t number = state_.membership_version().number();
  if (number == 0 || !point.shard || point.index == LogIndex{}) return;
  if (std::ranges::any_of(std::views::reverse(bounds_), [&](const VersionBound& bound) {
        return bound.number == number && bound.shard == point.shard;
      })) {
    return;
  }
  bounds_.push_back({number, *point.shard, point.index});
  if (bounds_.size() > max_bound_count) bounds_.pop_front();
}

MembershipHistory::VersionBound MembershipHistory::get_latest_bound() const {
  if (bounds_.empty()) return {};
  return *std::ranges::find(bounds_, bounds_.back().number, &VersionBound::number);
}

AudienceRelation MembershipHistory::find_relation(const EventWindow::Entry& entry) const {
  if (!confirmed_point_ || !confirmed_point_->includes_event(entry)) return pending;
  const proto::FeedEvent& event = entry.event;
  const std::string& channel = event.event().channel();
  bool is_member = std::ranges::count(state_.channels(), channel) > 0;
  bool follows_later_change = false;  // And therefore every earlier one.
  const proto::MembershipVersion* version = &state_.membership_version();
  while (version->number() != 0 && !follows_bound(event, version->number())) {
    const proto::FeedEvent* saved = store_.find_membership_change(character_id_, version->number());
    if (saved == nullptr) {
      if (follows_later_change || follows_missing_change(event, *version)) break;
      return is_in_transit(*version) ? pending : unknown;
    }
    const proto::MembershipChange& change = saved->membership_change();
    const EventOrder order = compare_with_change(event, *saved);
    follows_later_change |= order == EventOrder::after_change;
    if (change.channel() == channel) {
      if (order != EventOrder::before_change) {
        if (follows_later_change) break;
        return unknown;
      }
      is_member = !change.is_member() && !is_bug_planted("removal_skips_event");
    }
    version = &change.previous_version();
  }
  return is_member ? inside : outside;
}

bool MembershipHistory::follows_bound(const proto::FeedEvent& event, std::uint64_t number) const {
  return std::ranges::any_of(std::views::reverse(bounds_), [&](const VersionBound& bound) {
    return bound.number == number && follows_position(event, bound.shard, bound.index);
  });
}

// The copy may have come through a faster feed than the relay of a borrower's stream.
bool MembershipHistory::is_in_transit(const proto::MembershipVersion& version) const {
  const ShardId shard{version.shard()};
  return shard != confirmed_point_->shard && store_.get_dropped_index(get_city_stream(shard)) <
                                                 get_known_index(version.barrier_indexes(), shard);
}

bool MembershipHistory::follows_missing_change(const proto::FeedEvent& event,
                                               const proto::MembershipVersion& version) const {
  const ShardId shard{event.shard()};
  const LogIndex index{event.index()};
  const LogIndex barrier_index = get_known_index(version.barrier_indexes(), shard);
  if (index <= barrier_index) return false;
  const ShardId change_shard{version.shard()};
  if (shard == change_shard)
    return !is_in_transit(version) && index > store_.get_dropped_index(get_city_stream(shard));
  if (barrier_index != LogIndex{}) return true;
  // An event that follows the barrier of the change's own shard was saved after the change began.
  const LogIndex own_index = get_known_index(version.barrier_indexes(), change_shard);
  return own_index != LogIndex{} && follows_position(event, change_shard, own_index);
}

}  // namespace nimbara::gateway
