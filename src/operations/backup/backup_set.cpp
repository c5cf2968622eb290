#include "operations/backup/backup_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "operations/backup/record_times.h"
#include "operations/history/database/time_text.h"
#include "storage/files.h"

namespace nimbara::backup {
namespace {

constexpr std::int64_t shown_precision_us = 1'000;

bool is_continuation(const proto::BackupManifest& previous, const proto::BackupManifest& next) {
  return std::ranges::equal(previous.shards(), next.shards(), [](auto& before, auto& after) {
    return before.log_id() == after.log_id() && before.end_index() == after.start_index();
  });
}

bool have_equal_ends(const BackupReader& first, const BackupReader& second) {
  return std::ranges::equal(
      first.get_manifest().shards(), second.get_manifest().shards(), [](auto& left, auto& right) {
        return left.log_id() == right.log_id() && left.end_index() == right.end_index();
      });
}

std::vector<storage::Path> list_files(storage::FileSystem& file_system,
                                      const storage::Path& directory) {
  std::vector<storage::Path> paths;
  for (const auto number : storage::list_numbered_files(file_system, directory, backup_extension)) {
    paths.push_back(storage::make_numbered_path(directory, number, backup_extension));
  }
  return paths;
}

void add_file(BackupReader file, std::vector<BackupChain>& chains) {
  if (file.get_manifest().is_full()) chains.emplace_back();
  BackupChain& chain = chains.back();
  if (file.get_manifest().is_full() ||
      (!chain.files.empty() &&
       is_continuation(chain.files.back().get_manifest(), file.get_manifest()))) {
    chain.files.push_back(std::move(file));
    if (!chain.error.empty()) chain.skipped_errors.push_back(std::exchange(chain.error, {}));
    return;
  }
  if (chain.error.empty())
    chain.error = file.get_path().string() + " continues a file that is missing";
  chain.detached_files.push_back(std::move(file));
}

void add_error(const std::string& error, BackupChain& chain) {
  (chain.error.empty() ? chain.error : chain.skipped_errors.emplace_back()) = error;
}

std::vector<std::string> list_errors(const std::vector<BackupChain>& chains) {
  std::vector<std::string> errors;
  for (const BackupChain& chain : chains) {
    errors.insert(errors.end(), chain.skipped_errors.begin(), chain.skipped_errors.end());
    if (!chain.error.empty()) errors.push_back(chain.error);
  }
  return errors;
}

RestorePoint make_restore_point(std::size_t chain_index, const BackupReader& last_file) {
  RestorePoint point{chain_index};
  for (const auto& shard : last_file.get_manifest().shards())
    point.last_indexes.push_back(LogIndex{shard.end_index()});
  return point;
}

// Reads only the manifests, so it misses a time that a clock has passed between two of them.
bool seems_to_pass_time(const BackupChain& chain, std::int64_t time_us) {
  const auto passes_time = [&](const BackupReader& previous, const BackupReader& next) {
    return previous.get_manifest().end_time_us() <= time_us &&
           time_us <= next.get_manifest().end_time_us();
  };
  return std::ranges::adjacent_find(chain.files, passes_time) != chain.files.end();
}

// A full file is restored whole, at the time that `nimbara backup` has printed for it.
std::int64_t read_full_file_time_us(const BackupChain& chain) {
  return read_complete_time_us({chain.files.data(), 1});
}

// Prefers the latest cut with regular steps, or else the most regular one, since a chain may also
// pass `time_us` because a clock was wrong.
std::optional<RestorePoint> find_restore_point(const std::vector<BackupChain>& chains,
                                               std::int64_t time_us) {
  std::optional<RestorePoint> point;
  std::int64_t step_us = std::numeric_limits<std::int64_t>::max();
  const auto search_chains = [&](const std::function<bool(std::size_t)>& is_candidate) {
    for (std::size_t index = chains.size(); step_us != 0 && index-- > 0;) {
      if (!is_candidate(index)) continue;
      std::optional<Cut> cut = find_cut(list_continued_files(chains, index), time_us);
      if (!cut || cut->irregular_step_us >= step_us) continue;
      step_us = cut->irregular_step_us;
      point = {index, std::move(cut->last_indexes)};
    }
  };
  search_chains([&](std::size_t index) { return seems_to_pass_time(chains[index], time_us); });
  for (std::size_t index = chains.size(); step_us != 0 && index-- > 0;) {
    if (read_full_file_time_us(chains[index]) / shown_precision_us == time_us / shown_precision_us)
      return make_restore_point(index, chains[index].files.front());
  }
  // These are the files of describe_restorable_times.
  if (!point) search_chains([&](std::size_t index) { return !is_adjacent_chain(chains, index); });
  return point;
}

}  // namespace

std::vector<BackupChain> list_chains(storage::FileSystem& file_system, const storage::Path& source,
                                     const InterruptionCheck& check_interruption,
                                     const DamagedFiles& damaged_files) {
  const bool is_directory = std::filesystem::is_directory(source);
  std::vector<BackupChain> chains(1);  // The first takes the errors before any full file.
  for (const storage::Path& path :
       is_directory ? list_files(file_system, source) : std::vector{source}) {
    try {
      const auto damage = damaged_files.find(path);
      damage != damaged_files.end() ? add_error(damage->second, chains.back())
                                    : add_file({file_system, path, check_interruption}, chains);
    } catch (const DamagedFileError& error) {
      add_error(error.what(), chains.back());
    } catch (const RemovedFileError&) {
      if (!is_directory) throw;
    }
  }
  const std::vector<std::string> first_errors = list_errors({chains.front()});
  chains.erase(chains.begin());
  if (chains.empty()) {
    throw storage::DamageError(first_errors.empty()
                                   ? source.string() + " has no backup file"
                                   : fmt::to_string(fmt::join(first_errors, "\n")));
  }
  std::vector<std::string>& errors = chains.front().skipped_errors;
  errors.insert(errors.begin(), first_errors.begin(), first_errors.end());
  return chains;
}

void read_intact_chains(storage::FileSystem& file_system, const storage::Path& source,
                        const InterruptionCheck& check_interruption,
                        const std::function<void(const std::vector<BackupChain>&)>& read_chains) {
  for (DamagedFiles damaged_files;;) {
    const std::vector<BackupChain> chains =
        list_chains(file_system, source, check_interruption, damaged_files);
    try {
      return read_chains(chains);
    } catch (const DamagedFileError& error) {
      damaged_files[error.get_path()] = error.what();
    } catch (const RemovedFileError& error) {
      spdlog::debug("{}; listing the files again", error.what());
    }
  }
}

bool is_adjacent_chain(const std::vector<BackupChain>& chains, std::size_t index) {
  return index > 0 && index < chains.size() &&
         have_equal_ends(chains[index - 1].files.back(), chains[index].files.front());
}

std::vector<BackupReader> list_continued_files(const std::vector<BackupChain>& chains,
                                               std::size_t index) {
  std::vector<BackupReader> files = chains[index].files;
  while (is_adjacent_chain(chains, ++index)) {
    files.insert(files.end(), chains[index].files.begin() + 1, chains[index].files.end());
  }
  return files;
}

bool has_history(const BackupReader& file) try {
  return file.get_manifest().is_full() && file.has_block(&proto::BackupBlock::has_history);
} catch (const DamagedFileError& error) {
  spdlog::warn("{}", error.what());
  return false;
}

std::optional<std::size_t> find_history_chain(const std::vector<BackupChain>& chains,
                                              std::size_t index,
                                              const std::set<storage::Path>& unusable_paths) {
  std::optional<std::size_t> nearest_index;
  for (;; --index) {
    const BackupReader& file = chains[index].files.front();
    const bool is_behind = file.get_manifest().is_history_behind();
    if (!unusable_paths.contains(file.get_path()) && (is_behind || has_history(file))) {
      if (!is_behind) return index;
      if (!nearest_index) nearest_index = index;
    }
    if (!is_adjacent_chain(chains, index)) return nearest_index;
  }
}

RestorePoint select_restore_point(const std::vector<BackupChain>& chains,
                                  std::optional<std::int64_t> time_us) {
  if (!time_us && chains.back().error.empty())
    return make_restore_point(chains.size() - 1, chains.back().files.back());
  if (auto point = time_us ? find_restore_point(chains, *time_us) : std::nullopt) return *point;
  throw std::runtime_error(fmt::format(
      "the backup does not have {}. It can restore:\n{}",
      time_us ? history::format_time(*time_us) : "its latest records; choose a time with --at",
      describe_restorable_times(chains)));
}

std::string describe_restorable_times(const std::vector<BackupChain>& chains) {
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < chains.size(); ++index) {
    if (is_adjacent_chain(chains, index)) continue;
    const std::size_t line_count = lines.size();
    for (const TimeInterval& interval : read_time_intervals(list_continued_files(chains, index))) {
      // Rounded inward to the milliseconds that are shown, so that both ends can be typed.
      const std::int64_t start_us =
          (interval.start_us + shown_precision_us - 1) / shown_precision_us * shown_precision_us;
      if (start_us >= interval.end_us) continue;
      lines.push_back(fmt::format("  {} to {}", history::format_time(start_us),
                                  history::format_time(interval.end_us)));
    }
    if (lines.size() == line_count)
      lines.push_back("  " + history::format_time(read_full_file_time_us(chains[index])));
  }
  std::ranges::copy(list_errors(chains), std::back_inserter(lines));
  return fmt::to_string(fmt::join(lines, "\n"));
}

Verification verify_backup(storage::FileSystem& file_system, const storage::Path& source) try {
  Verification verification;
  std::set<storage::Path> read_paths;
  read_intact_chains(file_system, source, {}, [&](const std::vector<BackupChain>& chains) {
    for (const BackupChain& chain : chains) {
      for (const auto* files : {&chain.files, &chain.detached_files}) {
        for (const BackupReader& file : *files) {
          if (read_paths.insert(file.get_path()).second) file.read_blocks([](const auto&) {});
        }
      }
    }
    verification = {describe_restorable_times(chains), !list_errors(chains).empty()};
  });
  return verification;
} catch (const storage::DamageError& error) {
  return {fmt::format("  nothing\n{}", error.what()), /*has_errors=*/true};
}

}  // namespace nimbara::backup
