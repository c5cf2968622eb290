// Checks Raft's safety properties against everything that the replicas write, commit and apply.
#pragma once

#include <map>
#include <set>
#include <stdexcept>

#include "tests/unit/raft/disk.h"

namespace nimbara::raft {

class SafetyViolation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Each check throws SafetyViolation. `log` is a replica's disk with its unsynced writes.
class SafetyChecker {
 public:
  explicit SafetyChecker(Membership initial_membership);

  // Log matching: an index and a term determine the entry and the term of its predecessor.
  void check_write(const Write& write, const Disk& log);
  void record_sync(const std::string& address, const Write& write);
  // Election safety, and leader completeness. process_number distinguishes restarts.
  void check_leader(Term term, std::uint64_t process_number, const Disk& log);
  // A new commit must have been synced by a majority of one of the two memberships.
  void check_commit(const Status& status, const Disk& log, const Membership& former_membership,
                    const Membership& current_membership);
  // State machine safety.
  void check_applied_entry(const Entry& entry, LogIndex applied_index) const;
  void check_snapshot(const Snapshot& snapshot) const;
  // A replica that has just been verified holds whatever was committed before it started.
  static void check_verification(const Status& status, LogIndex commit_index_at_start);

  [[nodiscard]] LogIndex get_commit_index() const { return LogIndex{commits_.size()}; }
  [[nodiscard]] bool is_committed(std::string_view command) const;
  [[nodiscard]] const Membership& get_membership() const { return memberships_.rbegin()->second; }
  // The state machine's content at a committed index; no part of it repeats another index's.
  [[nodiscard]] static SharedBytes make_state(LogIndex index, std::size_t byte_count);

 private:
  struct WrittenEntry {
    Entry entry;
    Term previous_term{};
    std::set<std::string> synced_addresses;
  };
  struct Commit {
    Entry entry;
    Term commit_term{};
  };

  [[nodiscard]] bool is_synced_by_majority(const Entry& entry, const Membership& membership) const;
  [[nodiscard]] const Entry& get_committed_entry(LogIndex index) const;

  std::map<std::pair<LogIndex, Term>, WrittenEntry> written_entries_;
  std::map<Term, std::uint64_t> leaders_;
  std::vector<Commit> commits_;
  std::map<LogIndex, Membership> memberships_;  // Committed.
};

}  // namespace nimbara::raft
