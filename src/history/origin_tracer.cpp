#include "history/origin_tracer.h"

#include <fmt/core.h>

namespace nimbara::history {
namespace {

constexpr std::size_t max_step_count = 2'000'000;  // A step undoes one entry for one range.

}  // namespace

void OriginTracer::add_units(ObjectId stack, Ranges units, std::uint64_t end_sequence,
                             Label label) {
  if (units.empty()) return;
  const auto [previous, is_new] = previous_sequences_.try_emplace({stack, end_sequence});
  if (is_new) previous->second = tracer_.find_previous_sequence(stack, end_sequence, visits_bags_);
  pending_units_.emplace(previous->second, Units{stack, std::move(units), label});
}

OriginTracer::Origins OriginTracer::trace_origins(std::uint64_t begin_sequence,
                                                  const Visitor& visit_transfer) {
  Entry entry;
  std::size_t step_count = 0;
  while (!pending_units_.empty() && pending_units_.rbegin()->first > begin_sequence) {
    const auto units = pending_units_.extract(std::prev(pending_units_.end()));
    step_count += units.mapped().ranges.size();
    if (step_count > max_step_count) {
      throw std::invalid_argument(
          fmt::format("the trace exceeds {} steps; return the goods by item", max_step_count));
    }
    if (entry.sequence != units.key()) entry = tracer_.read_traced_entry(units.key(), depth_);
    undo_entry(entry, units.mapped(), visit_transfer);
  }
  Origins origins;
  for (const auto& [sequence, units] : pending_units_) {
    append_units(origins[units.stack][units.label], units.ranges);
  }
  return origins;
}

void OriginTracer::undo_entry(const Entry& entry, const Units& units,
                              const Visitor& visit_transfer) {
  ObjectId source = units.stack;
  Ranges moved = units.ranges;  // All, if the entry moves a bag that contains the stack.
  if (units.stack == get_receiving_stack(entry) || units.stack == entry.item.id) {
    const UnitTracer::Movement movement = tracer_.describe_movement(entry, depth_);
    const Ranges added = units.stack == get_receiving_stack(entry) ? movement.added : Ranges();
    Ranges others = renumber_units(units.ranges, get_complement(added), 0);
    if (units.stack == entry.item.id) {
      others = restore_indexes(others, get_complement(movement.removed));
    }
    add_units(units.stack, std::move(others), entry.sequence, units.label);
    source = entry.item.id;
    moved = restore_indexes(renumber_units(units.ranges, added, 0), movement.removed);
  }
  if (moved.empty()) return;
  const std::optional<Label> label =
      changes_root(entry) ? visit_transfer(entry, units.label, count_units(moved)) : units.label;
  if (label) add_units(source, std::move(moved), entry.sequence, *label);
}

}  // namespace nimbara::history
