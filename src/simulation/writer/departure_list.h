// The visible roots that a transaction has created, moved or deleted, and that have recently left
// the partition. Until the feed has reported that transaction, their ghosts are older than what a
// script has seen, so a search near one waits.
#pragma once

#include <deque>
#include <optional>

#include "core/time.h"
#include "objects/object.h"

namespace nimbara::simulation {

class DepartureList {
 public:
  struct Entry {
    ObjectId id{};
    Pose pose;                         // The last one in the partition.
    std::uint64_t job_count = 0;       // As in SessionContext. Older jobs don't wait for it.
    std::optional<Sequence> sequence;  // That of a record that follows the transaction, once sent.
    std::optional<Instant> save_time;
  };

  void add_entry(Entry entry) { entries_.push_back(entry); }
  // Call it for each batch. It also removes the entries that the feed has long reported.
  void handle_batch(Sequence sequence, Sequence saved_sequence, Instant now);
  void handle_saved(Sequence saved_sequence, Instant now);
  [[nodiscard]] const std::deque<Entry>& get_entries() const { return entries_; }

 private:
  std::deque<Entry> entries_;
};

}  // namespace nimbara::simulation
