#include "tests/unit/raft/safety_checker.h"

#include <fmt/core.h>

#include <algorithm>

namespace nimbara::raft {
namespace {

void require_property(bool condition, std::string_view property, LogIndex index, Term term) {
  if (condition) return;
  throw SafetyViolation(
      fmt::format("{} fails at index {}, term {}", property, to_number(index), to_number(term)));
}

bool is_same_entry(const Entry& first, const Entry& second) {
  return first.term == second.term && first.type == second.type &&
         *first.payload == *second.payload;
}

}  // namespace

SafetyChecker::SafetyChecker(Membership initial_membership)
    : memberships_{{LogIndex{}, std::move(initial_membership)}} {}

void SafetyChecker::check_write(const Write& write, const Disk& log) {
  for (const Entry& entry : write.entries) {
    const Entry* previous = log.find_entry(LogIndex{to_number(entry.index) - 1});
    const Term previous_term = previous ? previous->term : log.stored.base.term;
    const WrittenEntry& known =
        written_entries_.try_emplace({entry.index, entry.term}, WrittenEntry{entry, previous_term})
            .first->second;
    require_property(is_same_entry(known.entry, entry) && known.previous_term == previous_term,
                     "log matching", entry.index, entry.term);
  }
}

void SafetyChecker::record_sync(const std::string& address, const Write& write) {
  for (const Entry& entry : write.entries) {
    written_entries_.at({entry.index, entry.term}).synced_addresses.insert(address);
  }
}

void SafetyChecker::check_leader(Term term, std::uint64_t process_number, const Disk& log) {
  const auto [leader, is_new] = leaders_.try_emplace(term, process_number);
  require_property(leader->second == process_number, "election safety", log.get_last_index(), term);
  if (!is_new) return;
  for (const Commit& commit : commits_) {
    if (commit.commit_term >= term || commit.entry.index <= log.stored.base.index) continue;
    const Entry* entry = log.find_entry(commit.entry.index);
    require_property(entry && entry->term == commit.entry.term, "leader completeness",
                     commit.entry.index, term);
  }
}

bool SafetyChecker::is_synced_by_majority(const Entry& entry, const Membership& membership) const {
  const auto& addresses = written_entries_.at({entry.index, entry.term}).synced_addresses;
  const auto synced_count = std::ranges::count_if(membership, [&](const Member& member) {
    return member.is_voter && addresses.contains(member.address);
  });
  return 2 * synced_count > std::ranges::count_if(membership, &Member::is_voter);
}

void SafetyChecker::check_commit(const Status& status, const Disk& log,
                                 const Membership& former_membership,
                                 const Membership& current_membership) {
  while (get_commit_index() < status.commit_index) {
    const LogIndex index = get_successor(get_commit_index());
    const Entry* entry = log.find_entry(index);
    require_property(entry && (is_synced_by_majority(*entry, former_membership) ||
                               is_synced_by_majority(*entry, current_membership)),
                     "durability on a majority", index, status.term);
    commits_.push_back({*entry, status.term});
    if (entry->type == EntryType::membership) {
      memberships_[index] = decode_membership(*entry->payload).value_or(Membership{});
    }
  }
}

const Entry& SafetyChecker::get_committed_entry(LogIndex index) const {
  return commits_.at(to_number(index) - 1).entry;
}

void SafetyChecker::check_applied_entry(const Entry& entry, LogIndex applied_index) const {
  require_property(entry.index == get_successor(applied_index) &&
                       is_same_entry(entry, get_committed_entry(entry.index)),
                   "state machine safety", entry.index, entry.term);
}

void SafetyChecker::check_snapshot(const Snapshot& snapshot) const {
  const SnapshotMetadata& metadata = snapshot.metadata;
  require_property(
      metadata.term == get_committed_entry(metadata.index).term &&
          metadata.membership == std::prev(memberships_.upper_bound(metadata.index))->second &&
          *snapshot.state == *make_state(metadata.index, snapshot.state->size()),
      "snapshot integrity", metadata.index, metadata.term);
}

void SafetyChecker::check_verification(const Status& status, LogIndex commit_index_at_start) {
  require_property(std::min(status.synced_index, status.commit_index) >= commit_index_at_start,
                   "catch-up before verification", commit_index_at_start, status.term);
}

bool SafetyChecker::is_committed(std::string_view command) const {
  return std::ranges::any_of(
      commits_, [&](const Commit& commit) { return *commit.entry.payload == command; });
}

SharedBytes SafetyChecker::make_state(LogIndex index, std::size_t byte_count) {
  std::string state;
  while (state.size() < byte_count) state += fmt::format("{}@{};", to_number(index), state.size());
  state.resize(byte_count);
  return std::make_shared<const std::string>(std::move(state));
}

}  // namespace nimbara::raft
