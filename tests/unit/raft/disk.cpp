#include "tests/unit/raft/disk.h"

#include "core/check.h"

namespace nimbara::raft {

void Disk::execute_write(const Write& write, std::size_t step_count) {
  const auto take_step = [&] {
    if (step_count == 0) return false;
    --step_count;
    return true;
  };
  if (write.term && take_step()) stored.term = *write.term;
  if (write.snapshot && take_step()) {
    stored.entries.clear();
    save_checkpoint(*write.snapshot);
  }
  if (write.entries.empty() || !take_step()) return;
  const LogIndex first_index = write.entries.front().index;
  NIMBARA_CHECK(first_index > stored.base.index && first_index <= get_successor(get_last_index()),
                "a write at index {} does not continue the stored log", to_number(first_index));
  while (get_last_index() >= first_index) stored.entries.pop_back();
  for (const Entry& entry : write.entries) {
    if (take_step()) stored.entries.push_back(entry);
  }
}

void Disk::save_checkpoint(const Snapshot& checkpoint) {
  std::erase_if(stored.entries,
                [&](const Entry& entry) { return entry.index <= checkpoint.metadata.index; });
  stored.base = checkpoint.metadata;
  checkpoint_state = checkpoint.state;
}

LogIndex Disk::get_last_index() const {
  return LogIndex{to_number(stored.base.index) + stored.entries.size()};
}

const Entry* Disk::find_entry(LogIndex index) const {
  if (index <= stored.base.index || index > get_last_index()) return nullptr;
  return &stored.entries[to_number(index) - to_number(stored.base.index) - 1];
}

}  // namespace nimbara::raft
