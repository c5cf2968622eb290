// Merges the replicas' dumps into the saved log.
#pragma once

#include "tools/checker/evidence/dump_stream.h"
#include "tools/checker/evidence/findings.h"

namespace nimbara::bench {

class SavedLog {
 public:
  SavedLog(std::vector<DumpStream> dumps, Findings& findings);

  // Returns the entries that a majority holds, from index 1, each followed by every replica's
  // checkpoint at its index. Throws std::runtime_error if no dump has a saved entry.
  [[nodiscard]] std::optional<proto::DumpEntry> read_entry();

 private:
  struct Replica {
    DumpStream read_entry;
    std::optional<proto::DumpEntry> head;
  };

  std::optional<proto::DumpEntry> read_checkpoint();
  std::optional<proto::DumpEntry> read_majority_entry();
  void check_unsaved_tails();

  std::vector<Replica> replicas_;
  Findings& findings_;
  std::uint64_t saved_index_ = 0;
};

}  // namespace nimbara::bench
