// The roots that have recently left the partition, after a transaction had changed what a search
// shows of them. Until the feed has reported that transaction, their ghosts are older than what a
// script has seen.
#pragma once

#include <deque>
#include <optional>

#include "core/time.h"
#include "objects/object.h"

namespace nimbara::simulation {

class DepartureList {
 public:
  struct Entry {
    Object root;  // Its last state in the partition.
    bool is_deleted = false;
    Instant time;
    std::optional<Sequence> sequence;  // That of a record that follows the transaction, once sent.
    std::optional<Instant> save_time;
  };

  void add_entry(Entry entry) { entries_.push_back(std::move(entry)); }
  // Call it for each batch. It also removes the entries that the feed has long reported.
  void handle_batch(Sequence sequence, Sequence saved_sequence, Instant now);
  void handle_saved(Sequence saved_sequence, Instant now);
  [[nodiscard]] const std::deque<Entry>& get_entries() const { return entries_; }

 private:
  std::deque<Entry> entries_;
};

}  // namespace nimbara::simulation
