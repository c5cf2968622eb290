// The suffix of the log that is in memory, with its commit index and memberships.
#pragma once

#include <deque>

#include "raft/types.h"

namespace nimbara::raft {

// Includes the bookkeeping, so that empty entries are bounded too.
[[nodiscard]] inline std::size_t get_byte_count(const Entry& entry) {
  return sizeof(Entry) + entry.payload->size();
}

[[nodiscard]] constexpr LogIndex get_predecessor(LogIndex index) {
  return LogIndex{to_number(index) - 1};
}

// Holds the entries in (base index, last index]. base <= applied <= commit <= last.
class Log {
 public:
  explicit Log(SnapshotMetadata base);

  [[nodiscard]] LogIndex get_base_index() const { return base_index_; }
  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] LogIndex get_last_index() const;
  [[nodiscard]] const Entry& get_entry(LogIndex index) const;
  [[nodiscard]] bool has_entry(LogIndex index, Term term) const;  // The base counts.

  // These three also accept the base index.
  [[nodiscard]] Term get_term(LogIndex index) const;
  // Returns the running total of get_byte_count up to and including `index`.
  [[nodiscard]] std::uint64_t get_end_offset(LogIndex index) const;
  [[nodiscard]] SnapshotMetadata get_metadata(LogIndex index) const;

  // Returns the highest index in [base, max_index] whose term is at most max_term.
  [[nodiscard]] std::optional<LogIndex> find_last_index(LogIndex max_index, Term max_term) const;

  [[nodiscard]] const Membership& get_membership() const { return memberships_.back().membership; }
  [[nodiscard]] LogIndex get_membership_index() const { return memberships_.back().index; }
  [[nodiscard]] const Membership& get_committed_membership() const {
    return get_membership_at(commit_index_);
  }

  // Replaces the uncommitted entries at and above entry.index.
  void append_entry(Entry entry);
  void raise_commit_index(LogIndex index);
  // Returns at least one unapplied committed entry, if any exists, and marks the result applied.
  [[nodiscard]] std::vector<Entry> take_committed_entries(std::size_t max_byte_count,
                                                          std::size_t max_entry_count);
  // Drops entries up to max_index while the applied entries exceed retained_byte_count.
  void trim_prefix(LogIndex max_index, std::size_t retained_byte_count);

 private:
  struct StoredEntry {
    Entry entry;
    std::uint64_t end_offset = 0;
  };
  struct IndexedMembership {
    LogIndex index{};
    Membership membership;
  };

  [[nodiscard]] const StoredEntry& get_stored_entry(LogIndex index) const;
  [[nodiscard]] const Membership& get_membership_at(LogIndex index) const;

  LogIndex base_index_;
  Term base_term_;
  std::uint64_t base_offset_ = 0;
  LogIndex applied_index_;
  LogIndex commit_index_;
  std::deque<StoredEntry> entries_;
  std::deque<IndexedMembership> memberships_;  // The first is in effect at the base.
};

}  // namespace nimbara::raft
