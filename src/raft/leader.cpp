#include "raft/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/planted_bugs.h"

namespace nimbara::raft {
namespace {

// A voter with a greater SyncLag does not count for the quorum that a removal needs.
constexpr Duration max_removal_sync_lag = 2s;

void record_removed_id(Membership& membership, ReplicaId id) {
  std::vector<ReplicaId>& ids = membership.removed_ids;
  if (id == ReplicaId{} || std::ranges::count(ids, id) != 0) return;
  if (ids.size() == max_removed_id_count) ids.erase(ids.begin());
  ids.push_back(id);
}

void record_removed_address(Membership& membership, const std::string& address) {
  std::vector<std::string>& addresses = membership.removed_addresses;
  std::erase(addresses, address);
  if (addresses.size() == max_member_count) addresses.erase(addresses.begin());
  addresses.push_back(address);
}

void record_incarnation(Membership& membership, const std::string& address,
                        std::uint64_t incarnation) {
  std::ranges::find(membership, address, &Member::address)->incarnation = incarnation;
}

}  // namespace

// The first entry of a term repeats the membership, so that an empty replica learns it at index 1.
Leader::Leader(Context& context, Duration initial_timeout)
    : context_(context),
      first_index_(get_successor(context.log.get_last_index())),
      quorum_check_time_(context.now + initial_timeout) {
  Membership membership = context.log.get_membership();
  record_incarnation(membership, context.options.address, context.incarnation);
  append_membership(membership);
}

Replicator* Leader::find_replicator(const std::string& address) {
  const auto replicator = replicators_.find(address);
  return replicator == replicators_.end() ? nullptr : &replicator->second;
}

void Leader::offer_snapshot(const Snapshot& snapshot) {
  for (auto& [address, replicator] : replicators_) replicator.offer_snapshot(snapshot);
}

LogIndex Leader::append_entry(EntryType type, SharedBytes payload) {
  const LogIndex index = get_successor(context_.log.get_last_index());
  context_.append_entry({index, context_.term, type, std::move(payload)});
  return index;
}

bool Leader::can_propose() const {
  return context_.log.get_applied_index() >= first_index_ && !transfer_;
}

bool Leader::needs_snapshot() const {
  return std::ranges::any_of(replicators_,
                             [](const auto& item) { return item.second.needs_snapshot(); });
}

LogIndex Leader::get_pinned_index() const {
  LogIndex index = context_.log.get_last_index();
  for (const auto& [address, replicator] : replicators_) {
    index = std::min(index, replicator.get_pinned_index().value_or(index));
  }
  return index;
}

bool Leader::has_present_quorum(const Membership& membership,
                                const std::function<bool(const Replicator&)>& is_present) const {
  return has_quorum(membership, [&](const Member& member) {
    if (member.address == context_.options.address) {
      return classify_replica(member, context_.get_claim());
    }
    const Replicator& replicator = replicators_.at(member.address);
    return is_present(replicator) ? replicator.get_trust(member) : Trust::absent;
  });
}

bool Leader::has_syncing_quorum(const Membership& membership) const {
  return has_quorum(membership, [&](const Member& member) {
    const auto replicator = replicators_.find(member.address);
    const bool is_syncing = replicator == replicators_.end()
                                ? context_.sync_lag.get_lag(context_.now) <= max_removal_sync_lag
                                : replicator->second.is_connected() &&
                                      replicator->second.get_sync_lag() <= max_removal_sync_lag;
    // A new leader has measured no lag yet.
    return is_syncing ? classify_acknowledgement(first_index_, member) : Trust::absent;
  });
}

bool Leader::has_lost_quorum() const {
  return context_.now >= quorum_check_time_ &&
         !has_present_quorum(context_.log.get_membership(), &Replicator::is_responsive_or_busy);
}

void Leader::send_resignation() {
  wire::Envelope envelope;
  envelope.mutable_resignation();
  for (const auto& [address, replicator] : replicators_) context_.send_message(address, envelope);
}

Trust Leader::classify_acknowledgement(LogIndex index, const Member& member) const {
  if (member.address == context_.options.address) {
    return context_.writes.get_synced_index() >= index
               ? classify_replica(member, context_.get_claim())
               : Trust::absent;
  }
  const Replicator& replicator = replicators_.at(member.address);
  return replicator.get_match_index() >= index ? replicator.get_trust(member) : Trust::absent;
}

bool Leader::is_replicated(LogIndex index,
                           const std::function<bool(const Replicator&)>& is_counted) const {
  return has_quorum(context_.log.get_membership(), [&](const Member& member) {
    return member.address == context_.options.address || is_counted(replicators_.at(member.address))
               ? classify_acknowledgement(index, member)
               : Trust::absent;
  });
}

// Commits unconfirmed_index_ once its quorum has answered again, or drops it if that quorum is
// gone.
void Leader::finish_confirmation() {
  if (!unconfirmed_index_) return;
  const LogIndex index = *unconfirmed_index_;
  const auto may_confirm = [&](const Replicator& replicator) {
    return replicator.get_confirmation_index() >= index && replicator.is_responsive();
  };
  const auto has_confirmed = [&](const Replicator& replicator) {
    return may_confirm(replicator) && replicator.has_confirmed();
  };
  if (is_replicated(index, has_confirmed)) context_.log.raise_commit_index(index);
  if (index <= context_.log.get_commit_index() || !is_replicated(index, may_confirm)) {
    unconfirmed_index_.reset();
  }
}

void Leader::advance_commit_index() {
  Log& log = context_.log;
  LogIndex replicated_index{};
  const auto commit_if_replicated = [&](LogIndex index) {
    // Raft 5.4.2: only an entry of the current term commits by counting replicas.
    const bool is_countable =
        index >= first_index_ || is_bug_planted("commit_old_term_by_counting");
    if (index <= log.get_commit_index() || !is_countable) return;
    const auto get_trust = [this, index](const Member& member) {
      return classify_acknowledgement(index, member);
    };
    if (has_verified_quorum(log.get_membership(), get_trust) ||
        (is_bug_planted("commit_before_replication") &&
         context_.writes.get_synced_index() >= index)) {
      log.raise_commit_index(index);
    } else if (is_replicated(index, &Replicator::is_responsive)) {
      replicated_index = std::max(replicated_index, index);
    }
  };
  commit_if_replicated(context_.writes.get_synced_index());
  for (const auto& [address, replicator] : replicators_) {
    commit_if_replicated(replicator.get_match_index());
  }
  finish_confirmation();
  if (unconfirmed_index_ || replicated_index <= log.get_commit_index()) return;
  unconfirmed_index_ = replicated_index;
  for (auto& [address, replicator] : replicators_) replicator.request_confirmation();
  finish_confirmation();  // A single voter needs no answer.
}

// A replica is verified by an entry that was created after it started, once that entry is committed
// and on its disk. docs/internals/consensus.md explains why this voids what it has forgotten.
void Leader::append_barrier() {
  std::optional<Membership> membership;
  for (auto& [address, replicator] : replicators_) {
    if (!replicator.needs_barrier()) continue;
    if (!membership) membership = context_.log.get_membership();
    record_incarnation(*membership, address, replicator.get_incarnation());
    replicator.set_barrier_index(get_successor(context_.log.get_last_index()));
  }
  if (membership) append_membership(*membership);
}

ChangeResult Leader::check_change_allowed() const {
  if (transfer_) return ChangeResult::not_leader;
  // The first entry of the term is a membership entry, so this waits for it too.
  const bool is_committed = context_.log.get_membership_index() <= context_.log.get_commit_index();
  return is_committed && context_.is_verified ? ChangeResult::accepted
                                              : ChangeResult::change_in_progress;
}

ChangeResult Leader::add_member(const std::string& address, ReplicaId id) {
  if (!is_valid_address(address)) return ChangeResult::invalid_address;
  if (find_member(context_.log.get_membership(), address)) return ChangeResult::accepted;
  if (const auto result = check_change_allowed(); result != ChangeResult::accepted) return result;
  Membership membership = context_.log.get_membership();
  if (membership.size() >= max_member_count) return ChangeResult::too_many_members;
  membership.push_back({id, address, /*is_voter=*/false});
  spdlog::info("raft {}: adding the non-voter {}", context_.options.address, address);
  append_membership(membership);
  return ChangeResult::accepted;
}

ChangeResult Leader::remove_member(const std::string& address) {
  if (address == context_.options.address) return ChangeResult::target_is_leader;
  if (!replicators_.contains(address)) return ChangeResult::accepted;
  if (const auto result = check_change_allowed(); result != ChangeResult::accepted) return result;
  Membership membership = context_.log.get_membership();
  Member& removed = *std::ranges::find(membership, address, &Member::address);
  record_removed_id(membership, removed.id);
  record_removed_id(membership, replicators_.at(address).get_id());
  record_removed_address(membership, address);
  Membership remaining = membership;
  std::erase(remaining, removed);
  removed.transition = Transition::leaving;
  if (!has_syncing_quorum(membership) || !has_syncing_quorum(remaining)) {
    return ChangeResult::quorum_unavailable;
  }
  spdlog::info("raft {}: removing {}", context_.options.address, address);
  append_membership(removed.is_voter ? membership : remaining);
  return ChangeResult::accepted;
}

bool Leader::is_caught_up(const Member& member) const {
  if (member.address == context_.options.address) return true;
  const Log& log = context_.log;
  const Replicator& replicator = replicators_.at(member.address);
  return replicator.is_verified() && replicator.is_connected() &&
         replicator.get_match_index() >= log.get_base_index() &&
         log.get_end_offset(replicator.get_match_index()) +
                 context_.options.max_in_flight_byte_count >=
             log.get_end_offset(log.get_commit_index());
}

bool Leader::complete_transition(Membership& membership) const {
  const auto member = std::ranges::find_if(
      membership, [](const Member& candidate) { return candidate.transition != Transition::none; });
  if (member == membership.end()) return false;
  // A voter that was elected during its removal stays; the operator's request is repeated.
  if (member->transition == Transition::leaving && member->address != context_.options.address) {
    membership.erase(member);
  } else {
    member->transition = Transition::none;
  }
  return true;
}

bool Leader::record_verified_id(Membership& membership) const {
  for (Member& member : membership) {
    const auto replicator = replicators_.find(member.address);
    const bool is_self = replicator == replicators_.end();
    if (!is_self && !replicator->second.is_verified()) continue;
    const ReplicaId id = is_self ? context_.options.id : replicator->second.get_id();
    if (id == member.id) continue;
    if (member.is_voter && member.id != ReplicaId{}) member.transition = Transition::joining;
    member.id = id;
    return true;
  }
  return false;
}

bool Leader::promote_member(Membership& membership) const {
  const auto promoted = std::ranges::find_if(
      membership, [&](const Member& member) { return !member.is_voter && is_caught_up(member); });
  if (promoted == membership.end()) return false;
  spdlog::info("raft {}: promoting {}", context_.options.address, promoted->address);
  promoted->is_voter = true;
  promoted->transition = Transition::joining;
  return true;
}

void Leader::advance_membership() {
  if (check_change_allowed() != ChangeResult::accepted) return;
  Membership membership = context_.log.get_membership();
  if (complete_transition(membership) || record_verified_id(membership) ||
      promote_member(membership)) {
    append_membership(membership);
  }
}

// A membership takes effect when it is appended.
void Leader::append_membership(const Membership& membership) {
  const LogIndex previous_index = context_.log.get_last_index();
  append_entry(EntryType::membership,
               std::make_shared<const std::string>(encode_membership(membership)));
  std::erase_if(replicators_,
                [&](const auto& item) { return !find_member(membership, item.first); });
  for (const Member& member : membership) {
    if (member.address == context_.options.address) continue;
    replicators_.try_emplace(member.address, context_, sequence_, member.address, previous_index);
  }
}

bool Leader::start_transfer(Successor successor, std::string_view address) {
  if (transfer_) return true;
  Membership members = context_.log.get_membership();
  std::ranges::rotate(members,
                      std::ranges::find(members, context_.options.address, &Member::address));
  LogIndex best_index{};
  for (const Member& member : members) {
    if (!address.empty() && member.address != address) continue;
    const Replicator* replicator = find_replicator(member.address);
    if (replicator && member.is_voter && member.transition == Transition::none &&
        replicator->get_trust(member) == Trust::verified && replicator->is_connected() &&
        replicator->get_match_index() > best_index) {
      best_index = replicator->get_match_index();
      transfer_ = {member.address, context_.now + replicator->get_election_timeout()};
      transfer_->ends_leadership = successor == Successor::most_advanced_then_resign;
      if (successor == Successor::next_member) break;
    }
  }
  return transfer_.has_value();
}

// The order follows the last entry on the same connection. Waiting for that entry's acknowledgement
// would add a round trip of a leader that may be slow.
void Leader::send_campaign_order(Transfer& transfer) {
  if (context_.now < transfer.order_time ||
      !replicators_.at(transfer.address).has_sent_all_entries()) {
    return;
  }
  transfer.order_time = context_.now + context_.options.heartbeat_interval;
  wire::Envelope envelope;
  envelope.mutable_campaign_order()->set_last_index(to_number(context_.log.get_last_index()));
  context_.send_message(transfer.address, std::move(envelope));
}

void Leader::poll() {
  advance_commit_index();
  // The first entry of the term is the leader's own barrier.
  if (!context_.is_verified && first_index_ <= std::min(context_.log.get_commit_index(),
                                                        context_.writes.get_synced_index())) {
    context_.mark_verified();
    advance_commit_index();
  }
  if (transfer_ && context_.now >= transfer_->expiry_time) transfer_.reset();
  if (!transfer_) {
    append_barrier();
    advance_membership();
  }
  if (context_.writes.get_unsynced_byte_count() > context_.options.max_unsynced_byte_count) {
    start_transfer(Successor::most_advanced);
  }
  for (auto& [address, replicator] : replicators_) replicator.send_messages();
  if (transfer_) send_campaign_order(*transfer_);
}

}  // namespace nimbara::raft
