#include "operations/backup/record_times.h"

#include <algorithm>
#include <boost/icl/closed_interval.hpp>
#include <boost/icl/interval_set.hpp>
#include <ranges>

#include "core/time.h"

namespace nimbara::backup {
namespace {

// A shard with a node has several records per second.
constexpr std::int64_t max_regular_step_us = to_microseconds(1s);

// Omits the entries of Raft itself, which have no time.
void visit_record_times(
    const BackupReader& file,
    const std::function<void(std::uint32_t shard, LogIndex, std::int64_t time_us)>& visit_time) {
  std::vector<std::uint64_t> indexes;
  for (const auto& shard : file.get_manifest().shards()) indexes.push_back(shard.start_index());
  proto::RecordTime record;
  file.read_blocks([&](const proto::BackupBlock& block) {
    const proto::BackupBlock::Entries& entries = block.entries();
    for (int entry = 0; entry < std::min(entries.shards_size(), entries.records_size()); ++entry) {
      const std::uint32_t shard = entries.shards(entry);
      if (shard >= indexes.size()) continue;
      const LogIndex index{++indexes[shard]};
      if (record.ParseFromString(entries.records(entry)) && record.wall_time_us() > 0) {
        visit_time(shard, index, record.wall_time_us());
      }
    }
  });
}

// The times from `start_us` to `end_us` restore a shard up to `last_index`.
struct Step {
  std::int64_t start_us = 0;
  std::int64_t end_us = 0;
  LogIndex last_index{};
};

// Visits every time that a shard has, as steps. Ends early once `is_finished` after a file.
void visit_steps(std::span<const BackupReader> files,
                 const std::function<void(std::uint32_t shard, const Step&)>& visit_step,
                 const std::function<bool()>& is_finished) {
  const proto::BackupManifest& full_manifest = files.front().get_manifest();
  std::vector<std::optional<std::int64_t>> last_times_us(full_manifest.shards_size());
  for (const BackupReader& file : files.subspan(1)) {
    visit_record_times(file, [&](std::uint32_t shard, LogIndex index, std::int64_t time_us) {
      const std::int64_t previous_us =
          std::exchange(last_times_us[shard], time_us).value_or(full_manifest.end_time_us());
      if (previous_us < time_us)
        visit_step(shard, {previous_us, time_us - 1, LogIndex{to_number(index) - 1}});
    });
    if (is_finished()) return;
  }
  for (std::uint32_t shard = 0; shard < last_times_us.size(); ++shard) {
    const std::optional<std::int64_t> time_us = last_times_us[shard];
    const auto& position = files.back().get_manifest().shards(static_cast<int>(shard));
    if (time_us) visit_step(shard, {*time_us, *time_us, LogIndex{position.end_index()}});
  }
}

}  // namespace

// Reads from the end, until it has seen a record of each shard.
std::int64_t read_complete_time_us(std::span<const BackupReader> files) {
  std::vector<std::int64_t> times_us(files.front().get_manifest().shards_size());
  const std::int64_t end_time_us = files.back().get_manifest().end_time_us();
  if (times_us.size() == 1) return end_time_us;
  for (const BackupReader& file : files | std::views::reverse) {
    visit_record_times(
        file, [&, later_times_us = times_us](std::uint32_t shard, LogIndex, std::int64_t time_us) {
          if (later_times_us[shard] == 0) times_us[shard] = time_us;
        });
    if (std::ranges::min(times_us) != 0) break;
  }
  return std::min(std::ranges::min(times_us), end_time_us);
}

std::vector<TimeInterval> read_time_intervals(std::span<const BackupReader> files) {
  using Interval = boost::icl::closed_interval<std::int64_t>;
  using IntervalSet = boost::icl::interval_set<std::int64_t, std::less, Interval>;
  std::vector<IntervalSet> shard_times(files.front().get_manifest().shards_size());
  const auto add_step = [&](std::uint32_t shard, const Step& step) {
    shard_times[shard].add(Interval(step.start_us, step.end_us));
  };
  visit_steps(files, add_step, [] { return false; });
  IntervalSet common_times = shard_times.front();
  for (const IntervalSet& times : shard_times) common_times &= times;
  std::vector<TimeInterval> intervals;
  for (const Interval& interval : common_times)
    intervals.push_back({interval.lower(), interval.upper()});
  return intervals;
}

std::optional<Cut> find_cut(std::span<const BackupReader> files, std::int64_t time_us) {
  std::vector<std::optional<Step>> best_steps(files.front().get_manifest().shards_size());
  const auto get_irregular_us = [](const Step& step) {
    return step.end_us - step.start_us < max_regular_step_us ? 0 : step.end_us - step.start_us;
  };
  const auto compare_step = [&](std::uint32_t shard, const Step& step) {
    std::optional<Step>& best = best_steps[shard];
    if (step.start_us <= time_us && time_us <= step.end_us &&
        (!best || get_irregular_us(step) < get_irregular_us(*best))) {
      best = step;
    }
  };
  visit_steps(files, compare_step, [&] {
    return std::ranges::all_of(
        best_steps, [&](const auto& step) { return step && get_irregular_us(*step) == 0; });
  });
  Cut cut;
  for (const std::optional<Step>& step : best_steps) {
    if (!step) return std::nullopt;
    cut.last_indexes.push_back(step->last_index);
    cut.irregular_step_us = std::max(cut.irregular_step_us, get_irregular_us(*step));
  }
  return cut;
}

}  // namespace nimbara::backup
