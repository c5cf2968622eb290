#include "raft/log.h"

#include <algorithm>

#include "core/check.h"

namespace nimbara::raft {

Log::Log(SnapshotMetadata base)
    : base_index_(base.index),
      base_term_(base.term),
      applied_index_(base.index),
      commit_index_(base.index) {
  memberships_.push_back({base.index, std::move(base.membership)});
}

LogIndex Log::get_last_index() const { return LogIndex{to_number(base_index_) + entries_.size()}; }

const Log::StoredEntry& Log::get_stored_entry(LogIndex index) const {
  NIMBARA_CHECK(index > base_index_ && index <= get_last_index(), "index {} is outside ({}, {}]",
                to_number(index), to_number(base_index_), to_number(get_last_index()));
  return entries_[to_number(index) - to_number(base_index_) - 1];
}

const Entry& Log::get_entry(LogIndex index) const { return get_stored_entry(index).entry; }

bool Log::has_entry(LogIndex index, Term term) const {
  return index >= base_index_ && index <= get_last_index() && get_term(index) == term;
}

Term Log::get_term(LogIndex index) const {
  return index == base_index_ ? base_term_ : get_entry(index).term;
}

std::uint64_t Log::get_end_offset(LogIndex index) const {
  return index == base_index_ ? base_offset_ : get_stored_entry(index).end_offset;
}

const Membership& Log::get_membership_at(LogIndex index) const {
  const auto later = std::ranges::upper_bound(memberships_, index, {}, &IndexedMembership::index);
  return std::prev(later)->membership;
}

SnapshotMetadata Log::get_metadata(LogIndex index) const {
  return {index, get_term(index), get_membership_at(index)};
}

std::optional<LogIndex> Log::find_last_index(LogIndex max_index, Term max_term) const {
  if (max_index < base_index_ || max_term < base_term_) return std::nullopt;
  const auto later = std::ranges::partition_point(entries_, [&](const StoredEntry& stored) {
    return stored.entry.index <= max_index && stored.entry.term <= max_term;
  });
  return later == entries_.begin() ? base_index_ : std::prev(later)->entry.index;
}

void Log::append_entry(Entry entry) {
  NIMBARA_CHECK(entry.index > commit_index_ && entry.index <= get_successor(get_last_index()),
                "entry {} does not continue a log with commit index {} and last index {}",
                to_number(entry.index), to_number(commit_index_), to_number(get_last_index()));
  while (get_last_index() >= entry.index) entries_.pop_back();
  while (get_membership_index() >= entry.index) memberships_.pop_back();
  if (entry.type == EntryType::membership) {
    memberships_.push_back({entry.index, decode_membership(*entry.payload).value_or(Membership{})});
    NIMBARA_CHECK(!get_membership().empty(), "entry {} has an invalid membership",
                  to_number(entry.index));
  }
  const std::uint64_t end_offset = get_end_offset(get_last_index()) + get_byte_count(entry);
  entries_.push_back({std::move(entry), end_offset});
}

void Log::raise_commit_index(LogIndex index) { commit_index_ = std::max(commit_index_, index); }

std::vector<Entry> Log::take_committed_entries(std::size_t max_byte_count,
                                               std::size_t max_entry_count) {
  std::vector<Entry> entries;
  const std::uint64_t max_offset = get_end_offset(applied_index_) + max_byte_count;
  while (applied_index_ < commit_index_) {
    const StoredEntry& stored = get_stored_entry(get_successor(applied_index_));
    if (!entries.empty() && (stored.end_offset > max_offset || entries.size() >= max_entry_count))
      break;
    entries.push_back(stored.entry);
    applied_index_ = stored.entry.index;
  }
  return entries;
}

void Log::trim_prefix(LogIndex max_index, std::size_t retained_byte_count) {
  const std::uint64_t applied_offset = get_end_offset(applied_index_);
  while (base_index_ < max_index && applied_offset - base_offset_ > retained_byte_count) {
    base_index_ = entries_.front().entry.index;
    base_term_ = entries_.front().entry.term;
    base_offset_ = entries_.front().end_offset;
    entries_.pop_front();
  }
  while (memberships_.size() > 1 && memberships_[1].index <= base_index_) memberships_.pop_front();
}

}  // namespace nimbara::raft
