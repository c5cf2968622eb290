// The steps that each session's roots have taken, so that a takeover adds none, also not to the
// clock of their game timers.
#pragma once

#include <map>

#include "authority/state/apply_result.h"
#include "objects/object_store.h"
#include "protocol/codec/step_history.h"

namespace nimbara::shard {

class StepTracker {
 public:
  // As in Grant.
  struct Coverage {
    std::uint64_t covered_slot = 0;
    HashSet<ObjectId> advanced_roots;
    HashMap<ObjectId, std::int64_t> unsaved_postponements_us;
  };

  explicit StepTracker(const ObjectStore& store) : store_(store) {}

  // Forgets everything but `history`, which is that of a checkpoint.
  void record_earlier_steps(const StepHistory& history);
  void record_batch(SessionId session, const proto::BatchHeader& header);
  // The record at `index` has granted `roots` to `session`.
  void record_grant(SessionId session, LogIndex index, std::span<const ObjectId> roots,
                    const Coverage& coverage, std::uint64_t current_slot);
  // Returns null for a grant that owes no step, or that is too old for a catch-up.
  [[nodiscard]] const Coverage* find_coverage(SessionId session, LogIndex index) const;
  // `result` is that of the takeover of `session`, which this forgets.
  [[nodiscard]] Coverage take_coverage(SessionId session, const ApplyResult& result,
                                       std::uint64_t current_slot);

 private:
  struct PartitionSteps {
    std::uint64_t slot = 0;        // The slot of the latest BATCH_STEP.
    std::uint64_t early_slot = 0;  // Both of the latest BATCH_EARLY_STEP.
    Tick early_tick{};
  };
  struct SessionSteps {
    std::map<PartitionId, PartitionSteps> partitions;
    // By the highest slot that their former owner can have stepped; without past slots.
    std::map<std::uint64_t, std::vector<ObjectId>> granted_roots;
    std::map<LogIndex, Coverage> grant_coverages;
    std::uint64_t min_covered_slot = 0;  // At most that of each of grant_coverages.
  };

  [[nodiscard]] Coverage take_steps(SessionId session, const ApplyResult& result,
                                    std::uint64_t current_slot);

  const ObjectStore& store_;
  std::map<SessionId, SessionSteps> sessions_;
  // The latest BatchHeader.unsaved_postponement_us, unless 0. It outlasts a takeover without a
  // successor.
  std::map<PartitionId, std::int64_t> postponements_us_;
};

}  // namespace nimbara::shard
