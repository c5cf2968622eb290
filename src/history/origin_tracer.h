// Follows units backwards through the history, in the order that UnitTracer defines.
#pragma once

#include <functional>

#include "history/unit_tracer.h"

namespace nimbara::history {

// Each set of units has a label of the caller's, so that one pass serves many sets. Methods throw
// std::invalid_argument past a limit.
class OriginTracer {
 public:
  using Label = std::uint64_t;
  using Origins = std::map<ObjectId, std::map<Label, Ranges>>;  // By stack.
  // Gets an entry that passed `count` units between two roots, alone or in a bag. Returns their
  // label before that entry, or nothing to end their trace.
  using Visitor = std::function<std::optional<Label>(const Entry&, Label, std::int64_t count)>;

  // Without `visits_bags`, the trace skips the transfers of bags that contain the units.
  // `depth` is that of TraceOptions.
  explicit OriginTracer(UnitTracer& tracer, bool visits_bags = true, int depth = 0)
      : tracer_(tracer), visits_bags_(visits_bags), depth_(depth) {}

  // `units` are indexes in `stack` before the entry `end_sequence`.
  void add_units(ObjectId stack, Ranges units, std::uint64_t end_sequence, Label label);
  // Returns where the units were after the entry `begin_sequence`, if they existed. Call it once.
  Origins trace_origins(std::uint64_t begin_sequence, const Visitor& visit_transfer);

 private:
  struct Units {
    ObjectId stack{};
    Ranges ranges;
    Label label = 0;
  };

  // Puts `units` where they were before `entry`.
  void undo_entry(const Entry& entry, const Units& units, const Visitor& visit_transfer);

  UnitTracer& tracer_;
  bool visits_bags_;
  int depth_;
  std::multimap<std::uint64_t, Units> pending_units_;  // By the previous entry of their stack.
  std::map<std::pair<ObjectId, std::uint64_t>, std::uint64_t> previous_sequences_;
};

}  // namespace nimbara::history
