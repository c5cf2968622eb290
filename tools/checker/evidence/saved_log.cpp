#include "tools/checker/evidence/saved_log.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace nimbara::bench {
namespace {

// The replicas' entries at one index that have equal bytes.
struct Candidate {
  std::string bytes;
  proto::DumpEntry entry;
  std::size_t replica_count = 0;
};

void add_candidate(std::vector<Candidate>& candidates, proto::DumpEntry entry) {
  std::string bytes = entry.SerializeAsString();
  const auto match = std::ranges::find(candidates, bytes, &Candidate::bytes);
  if (match == candidates.end()) {
    candidates.push_back({std::move(bytes), std::move(entry), 1});
  } else {
    ++match->replica_count;
  }
}

}  // namespace

SavedLog::SavedLog(std::vector<DumpStream> dumps, Findings& findings) : findings_(findings) {
  for (DumpStream& dump : dumps) {
    std::optional<proto::DumpEntry> head = dump();
    replicas_.push_back({std::move(dump), std::move(head)});
  }
}

std::optional<proto::DumpEntry> SavedLog::read_entry() {
  std::optional<proto::DumpEntry> entry = read_checkpoint();
  if (!entry) entry = read_majority_entry();
  if (!entry) check_unsaved_tails();
  return entry;
}

std::optional<proto::DumpEntry> SavedLog::read_checkpoint() {
  for (Replica& replica : replicas_) {
    if (!replica.head || replica.head->index() > saved_index_) continue;
    if (!replica.head->has_checkpoint() || replica.head->index() < saved_index_) {
      throw std::runtime_error(
          fmt::format("a dump has index {} after index {}", replica.head->index(), saved_index_));
    }
    return std::exchange(replica.head, replica.read_entry());
  }
  return std::nullopt;
}

std::optional<proto::DumpEntry> SavedLog::read_majority_entry() {
  const std::uint64_t index = saved_index_ + 1;
  std::vector<Candidate> candidates;
  std::size_t covering_checkpoint_count = 0;
  for (Replica& replica : replicas_) {
    if (!replica.head) continue;
    if (replica.head->has_checkpoint()) {
      ++covering_checkpoint_count;
    } else if (replica.head->index() == index) {
      add_candidate(candidates, std::move(*replica.head));
      replica.head = replica.read_entry();
    }
  }
  if (candidates.empty()) {
    if (covering_checkpoint_count == 0) return std::nullopt;
    throw std::runtime_error(
        fmt::format("no dump has the entry at index {}: archive the log's segments", index));
  }
  // On a tie, the lower term is a deposed leader's uncommitted tail.
  Candidate& best = *std::ranges::max_element(candidates, {}, [](const Candidate& candidate) {
    return std::pair{candidate.replica_count, candidate.entry.term()};
  });
  for (const Candidate& other : candidates) {
    if (&other != &best && other.entry.term() == best.entry.term()) {
      findings_.add_violation({Promise::crash_survival},
                              "two replicas have different entries at index {} in term {}", index,
                              best.entry.term());
    }
  }
  if (best.replica_count + covering_checkpoint_count <= replicas_.size() / 2) return std::nullopt;
  saved_index_ = index;
  return std::move(best.entry);
}

void SavedLog::check_unsaved_tails() {
  for (Replica& replica : replicas_) {
    for (; replica.head; replica.head = replica.read_entry()) {
      if (!replica.head->has_checkpoint()) continue;
      findings_.add_violation(
          {Promise::majority_save, Promise::crash_survival},
          "a replica has a checkpoint at index {}, but a majority agrees only up to index {}",
          replica.head->index(), saved_index_);
    }
  }
}

}  // namespace nimbara::bench
