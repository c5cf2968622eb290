#include "log/pipeline/step_tracker.h"

#include <algorithm>
#include <ranges>

namespace nimbara::shard {
namespace {

// A partition that lags by more is behind in any case, and may have left the map.
constexpr std::uint64_t max_tracked_lag_slot_count = 16;

}  // namespace

// The history has the order of the steps, but not their slots. So a BATCH_STEP counts as slot 0,
// and a later BATCH_EARLY_STEP as slot 1.
void StepTracker::record_earlier_steps(const StepHistory& history) {
  sessions_.clear();
  postponements_us_.clear();
  proto::ShardState state;
  history.save_steps(state);
  auto& records = *state.mutable_latest_steps();
  std::sort(
      records.pointer_begin(), records.pointer_end(),
      [](const auto* first, const auto* second) { return first->sequence() < second->sequence(); });
  for (const proto::SessionRecord& record : records) {
    const proto::BatchHeader& header = record.batch().header();
    PartitionSteps& steps =
        sessions_[SessionId{record.session()}].partitions[PartitionId{header.partition()}];
    if (header.type() == proto::BATCH_EARLY_STEP) steps.early_slot = 1;
    if (header.type() == proto::BATCH_STEP) steps.early_slot = 0;
  }
}

void StepTracker::record_batch(SessionId session, const proto::BatchHeader& header) {
  auto& [partitions, granted_roots, grant_coverages, min_covered_slot] = sessions_[session];
  if (header.type() == proto::BATCH_EARLY_STEP) {
    PartitionSteps& steps = partitions[PartitionId{header.partition()}];
    steps.early_slot = header.slot();
    steps.early_tick = Tick{header.tick()};
  } else if (header.type() == proto::BATCH_STEP) {
    partitions[PartitionId{header.partition()}] = {.slot = header.slot()};
    postponements_us_.erase(PartitionId{header.partition()});
    if (header.unsaved_postponement_us() > 0)
      postponements_us_[PartitionId{header.partition()}] = header.unsaved_postponement_us();
    std::erase_if(partitions, [&](const auto& entry) {
      return std::max(entry.second.slot, entry.second.early_slot) + max_tracked_lag_slot_count <
             header.slot();
    });
    if (min_covered_slot + max_tracked_lag_slot_count >= header.slot()) return;
    min_covered_slot = header.slot();
    for (auto entry = grant_coverages.begin(); entry != grant_coverages.end();) {
      const std::uint64_t slot = entry->second.covered_slot;
      if (slot + max_tracked_lag_slot_count < header.slot()) {
        entry = grant_coverages.erase(entry);
      } else {
        min_covered_slot = std::min(min_covered_slot, slot);
        ++entry;
      }
    }
  }
}

void StepTracker::record_grant(SessionId session, LogIndex index, std::span<const ObjectId> roots,
                               const Coverage& coverage, std::uint64_t current_slot) {
  auto& [partitions, granted_roots, grant_coverages, min_covered_slot] = sessions_[session];
  granted_roots.erase(granted_roots.begin(), granted_roots.lower_bound(current_slot));
  std::ranges::copy(
      roots, std::back_inserter(granted_roots[std::max(coverage.covered_slot, current_slot)]));
  if (coverage.covered_slot == 0 && coverage.unsaved_postponements_us.empty()) return;
  Coverage& own_coverage = grant_coverages[index] = {coverage.covered_slot};
  min_covered_slot = std::min(min_covered_slot, coverage.covered_slot);
  for (const ObjectId id : roots) {
    if (coverage.advanced_roots.contains(id)) own_coverage.advanced_roots.insert(id);
    if (const auto entry = coverage.unsaved_postponements_us.find(id);
        entry != coverage.unsaved_postponements_us.end()) {
      own_coverage.unsaved_postponements_us.insert(*entry);
    }
  }
}

const StepTracker::Coverage* StepTracker::find_coverage(SessionId session, LogIndex index) const {
  const auto steps = sessions_.find(session);
  if (steps == sessions_.end()) return nullptr;
  const auto entry = steps->second.grant_coverages.find(index);
  return entry == steps->second.grant_coverages.end() ? nullptr : &entry->second;
}

StepTracker::Coverage StepTracker::take_coverage(SessionId session, const ApplyResult& result,
                                                 std::uint64_t current_slot) {
  Coverage coverage = take_steps(session, result, current_slot);
  if (postponements_us_.empty()) return coverage;
  for (std::size_t index = 0; index < result.granted_roots.size(); ++index) {
    if (const auto entry = postponements_us_.find(result.former_partitions[index]);
        entry != postponements_us_.end())
      coverage.unsaved_postponements_us[result.granted_roots[index]] = entry->second;
  }
  for (const PartitionId partition : result.former_partitions) postponements_us_.erase(partition);
  return coverage;
}

StepTracker::Coverage StepTracker::take_steps(SessionId session, const ApplyResult& result,
                                              std::uint64_t current_slot) {
  const auto entry = sessions_.extract(session);
  if (!entry) return {};
  auto& [partitions, granted_roots, grant_coverages, min_covered_slot] = entry.mapped();
  std::erase_if(grant_coverages,
                [](const auto& granted) { return granted.second.advanced_roots.empty(); });
  Coverage coverage;
  std::vector<std::pair<ObjectId, std::uint64_t>> root_slots;
  for (std::size_t index = 0; index < result.granted_roots.size(); ++index) {
    const ObjectId id = result.granted_roots[index];
    if (store_.get_dormant_table().contains(id)) continue;
    const Object& root = store_.get(id);
    const PartitionSteps& steps = partitions[result.former_partitions[index]];
    const bool has_stepped_early = steps.early_slot != 0 && root.tick >= steps.early_tick &&
                                   !root.data->has_input() && root.data->links().empty();
    root_slots.emplace_back(id, has_stepped_early ? steps.early_slot : steps.slot);
    // A root stays ahead until its partition has taken the step that the root skips.
    for (const auto& [grant_index, granted] : grant_coverages) {
      if (steps.slot <= granted.covered_slot && granted.advanced_roots.contains(id))
        coverage.advanced_roots.insert(id);
    }
  }
  if (root_slots.empty()) return {};
  const auto [min_slot, max_slot] = std::ranges::minmax(root_slots | std::views::values);
  coverage.covered_slot = min_slot == max_slot ? max_slot : max_slot - 1;
  for (const auto& [id, slot] : root_slots) {
    if (slot > coverage.covered_slot) coverage.advanced_roots.insert(id);
  }
  // The successor takes the current slot's step if the failed node has not.
  const std::uint64_t next_slot =
      std::max(current_slot, granted_roots.empty() ? 0 : granted_roots.rbegin()->first);
  if (coverage.covered_slot < next_slot) {
    coverage.covered_slot = next_slot - 1;
    for (const ObjectId id : granted_roots[next_slot]) coverage.advanced_roots.insert(id);
  }
  return coverage;
}

}  // namespace nimbara::shard
