// The checker's own expansion of slices that omit their keys, written from the rule's description.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/containers.h"
#include "core/geometry.h"
#include "protocol/record.pb.h"
#include "tools/checker/evidence/packed_step_decoder.h"

namespace nimbara::bench {

class StepExpander {
 public:
  // Takes every entry of one shard in order, and gives the slices of all but duplicates their
  // `rows`. A slice that has no keys to repeat stays without them, and so is malformed.
  void expand_entry(proto::DumpEntry& entry);
  // Returns whether checkpoint.latest_steps is what the entries so far have left.
  [[nodiscard]] bool matches_checkpoint(const proto::ShardState& checkpoint) const;

 private:
  struct Step {
    std::uint64_t sequence = 0;
    HashMap<Cell, std::string> keys;
    std::vector<PackedSliceKeys> packed_slices;  // Instead of `keys`, for Batch.movement.

    // Returns whether an element of ShardState.latest_steps describes this step.
    [[nodiscard]] bool matches_record(const proto::SessionRecord& record) const;
  };
  using SessionSteps = std::map<std::pair<std::uint32_t, int>, Step>;  // By partition and type.

  static void expand_record(proto::SessionRecord& record, SessionSteps& steps);

  std::map<std::uint32_t, SessionSteps> steps_;  // By session.
  // Those that rejected records refer to; the log does not keep them.
  std::map<std::uint32_t, SessionSteps> closed_session_steps_;
  bool is_activated_ = false;  // A record has activated rules that keep steps.
};

}  // namespace nimbara::bench
