// Watches every replica apply its log, and checks at each entry that they all agree.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "log/replica/replica_process.h"

namespace nimbara {

class LogObserver {
 public:
  // `result` is null for an entry of Raft itself.
  void observe_entry(const std::string& address, const Authority& authority,
                     const raft::Entry& entry, const ApplyResult* result, Instant now);

  // Each entry as its first replica applied it, with that replica's state as regular checkpoints.
  [[nodiscard]] const std::vector<proto::DumpEntry>& get_dump() const { return dump_; }
  // Like get_dump, but each record's wall time is its save time. No wall clock step then changes
  // the order in which the checker merges the shards' logs.
  [[nodiscard]] std::vector<proto::DumpEntry> make_timed_dump() const;
  // Returns when the first replica applied the entry, on the simulator's global clock.
  [[nodiscard]] Instant get_save_time(LogIndex index) const {
    return save_times_.at(to_number(index));
  }
  [[nodiscard]] LogIndex get_last_index() const { return LogIndex{entry_hashes_.size()}; }
  // Depends on every saved byte, so equal values show that a run was replayed exactly.
  [[nodiscard]] std::size_t get_log_hash() const;
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  // Forgets the entries from `index` on, which a forced recovery has lost.
  void truncate_log(LogIndex index);
  void append_entry(const Authority& authority, const raft::Entry& entry,
                    const ApplyResult* result);
  void append_checkpoint(const Authority& authority);
  void compare_state(const std::string& address, const Authority& authority);
  void check_restore(const Authority& authority, std::size_t expected_hash);

  std::vector<proto::DumpEntry> dump_;
  std::vector<std::size_t> entry_hashes_;
  std::vector<Instant> save_times_{Instant{}};  // By index.
  std::map<LogIndex, std::size_t> state_hashes_;
  std::vector<std::string> violations_;
};

}  // namespace nimbara
