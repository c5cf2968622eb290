#include "operations/backup/record_times.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "operations/history/database/time_text.h"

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

struct CutSearch {
  std::int64_t last_time_us = 0;
  std::int64_t step_us = std::numeric_limits<std::int64_t>::max();  // After `index`.
  LogIndex index{};
};

}  // namespace

// Reads from the end, until it has seen a record of each shard.
std::int64_t read_complete_time_us(std::span<const BackupReader> files) {
  std::vector<std::int64_t> times_us(files.front().get_manifest().shards_size());
  const std::int64_t end_time_us = files.back().get_manifest().end_time_us();
  if (times_us.size() == 1) return end_time_us;
  for (const BackupReader& file : files | std::views::reverse) {
    try {
      visit_record_times(file, [&, later_times_us = times_us](std::uint32_t shard, LogIndex,
                                                              std::int64_t time_us) {
        if (later_times_us[shard] == 0) times_us[shard] = time_us;
      });
    } catch (const storage::DamageError& error) {
      spdlog::warn("{}", error.what());
      // A restore refuses a damaged full file by its name.
      if (&file == &files.front()) return file.get_manifest().end_time_us();
      std::ranges::fill(times_us, 0);
    }
    if (std::ranges::min(times_us) != 0) break;
  }
  return std::min(std::ranges::min(times_us), end_time_us);
}

std::vector<LogIndex> find_cut(std::span<const BackupReader> files, std::int64_t time_us) {
  const proto::BackupManifest& full_manifest = files.front().get_manifest();
  std::vector<CutSearch> searches(full_manifest.shards_size(),
                                  {std::min(time_us, full_manifest.end_time_us())});
  const auto is_found = [](const CutSearch& search) {
    return search.step_us <= max_regular_step_us;
  };
  const auto visit_time = [&](std::uint32_t shard, LogIndex index, std::int64_t record_time_us) {
    CutSearch& search = searches[shard];
    if (is_found(search)) return;
    const std::int64_t step_us = record_time_us - search.last_time_us;
    if (search.last_time_us <= time_us && record_time_us > time_us && step_us < search.step_us) {
      search.step_us = step_us;
      search.index = LogIndex{to_number(index) - 1};
    }
    search.last_time_us = record_time_us;
  };
  const proto::BackupManifest* last_manifest = &full_manifest;
  std::string error = "the backup does not have " + history::format_time(time_us);
  for (const BackupReader& file : files.subspan(1)) {
    const std::vector<CutSearch> previous_searches = searches;
    try {
      visit_record_times(file, visit_time);
    } catch (const storage::DamageError& damage) {
      error = damage.what();
      searches = previous_searches;
      break;
    }
    last_manifest = &file.get_manifest();
    if (std::ranges::all_of(searches, is_found)) break;
  }
  std::vector<LogIndex> cut;
  for (const CutSearch& search : searches) {
    if (search.last_time_us < time_us) throw std::runtime_error(error);
    const LogIndex end_index{last_manifest->shards(static_cast<int>(cut.size())).end_index()};
    cut.push_back(search.last_time_us == time_us ? end_index : search.index);
  }
  return cut;
}

}  // namespace nimbara::backup
