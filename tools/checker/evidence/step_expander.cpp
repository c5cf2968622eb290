#include "tools/checker/evidence/step_expander.h"

#include <algorithm>
#include <set>

#include "tools/checker/evidence/movement_decoder.h"

namespace nimbara::bench {
namespace {

constexpr std::uint32_t first_rules_version = 3;
constexpr std::uint64_t max_sequence_distance = 1'024;

Cell read_cell(const proto::MovementSlice& slice) {
  return {InstanceId{slice.instance()}, slice.cell_x(), slice.cell_y()};
}

}  // namespace

void StepExpander::expand_entry(proto::DumpEntry& entry) {
  const bool is_accepted = entry.verdict() == proto::VERDICT_ACCEPTED;
  if (is_accepted && entry.record().activate_rules().version() >= first_rules_version &&
      !std::exchange(is_activated_, true)) {
    steps_.clear();
  }
  if (is_accepted && entry.record().has_takeover()) {
    closed_session_steps_.insert(steps_.extract(entry.record().takeover().session()));
  }
  const proto::Batch& batch = entry.record().session_record().batch();
  if ((batch.slices().empty() && batch.movement().empty()) ||
      entry.verdict() == proto::VERDICT_DUPLICATE) {
    return;
  }
  proto::SessionRecord& record = *entry.mutable_record()->mutable_session_record();
  if (is_accepted) return expand_record(record, steps_[record.session()]);
  if (const auto steps = steps_.find(record.session()); steps != steps_.end()) {
    closed_session_steps_.insert(*steps);
  }
  expand_record(record, closed_session_steps_[record.session()]);
}

void StepExpander::expand_record(proto::SessionRecord& record, SessionSteps& steps) {
  std::erase_if(steps, [&](const auto& step) {
    return step.second.sequence + max_sequence_distance < record.sequence();
  });
  Step& step = steps[{record.batch().header().partition(), record.batch().header().type()}];
  Step previous = std::exchange(step, {record.sequence()});
  if (!record.batch().movement().empty()) {
    step.packed_slices = std::move(previous.packed_slices);
    return expand_packed_step(step.packed_slices, *record.mutable_batch());
  }
  step.keys.reserve(record.batch().slices().size());
  for (proto::MovementSlice& slice : *record.mutable_batch()->mutable_slices()) {
    const auto base = previous.keys.find(read_cell(slice));
    if (!slice.has_changes()) {
      step.keys.emplace(read_cell(slice), get_slice_keys(slice.rows()));
    } else if (base != previous.keys.end()) {
      const std::string& keys = step.keys.insert(*base).first->second;
      const std::string zero_flags((count_slice_rows(keys) + 1) / 2, '\0');
      slice.set_rows(keys + (slice.changes().empty() ? zero_flags : slice.changes()));
    }
  }
}

bool StepExpander::matches_checkpoint(const proto::ShardState& checkpoint) const {
  if (checkpoint.rules_version() < first_rules_version) return checkpoint.latest_steps().empty();
  std::set<const Step*> matched_steps;
  for (const proto::SessionRecord& record : checkpoint.latest_steps()) {
    const proto::BatchHeader& header = record.batch().header();
    const auto steps = steps_.find(record.session());
    if (steps == steps_.end()) return false;
    const auto step = steps->second.find({header.partition(), header.type()});
    if (step == steps->second.end() || !step->second.matches_record(record)) return false;
    matched_steps.insert(&step->second);
  }
  std::size_t step_count = 0;
  for (const auto& [session, steps] : steps_) step_count += steps.size();
  return matched_steps.size() == step_count;
}

bool StepExpander::Step::matches_record(const proto::SessionRecord& record) const {
  const auto& slices = record.batch().slices();
  if (record.sequence() != sequence) return false;
  if (!packed_slices.empty()) {
    return std::equal(slices.begin(), slices.end(), packed_slices.begin(), packed_slices.end(),
                      [](const proto::MovementSlice& saved, const PackedSliceKeys& expected) {
                        return read_cell(saved) == expected.cell &&
                               get_slice_keys(saved.rows()) == expected.encoded_keys;
                      });
  }
  HashMap<Cell, std::string> saved_keys;
  for (const proto::MovementSlice& slice : slices)
    saved_keys.emplace(read_cell(slice), get_slice_keys(slice.rows()));
  return saved_keys == keys;
}

}  // namespace nimbara::bench
