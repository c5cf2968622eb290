// The stored state of one simulated replica.
#pragma once

#include <limits>

#include "raft/types.h"

namespace nimbara::raft {

struct Disk {
  // Executes at most step_count steps of `write`, as a crash would.
  void execute_write(const Write& write,
                     std::size_t step_count = std::numeric_limits<std::size_t>::max());
  // Replaces the entries that `checkpoint` includes.
  void save_checkpoint(const Snapshot& checkpoint);

  [[nodiscard]] LogIndex get_last_index() const;
  // Returns null outside the stored entries.
  [[nodiscard]] const Entry* find_entry(LogIndex index) const;

  ReplicaId id{};
  StoredState stored;
  SharedBytes checkpoint_state;  // Null at index 0.
};

}  // namespace nimbara::raft
