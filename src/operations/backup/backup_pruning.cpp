#include "operations/backup/backup_pruning.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <span>
#include <utility>

#include "operations/history/database/time_text.h"
#include "storage/files.h"

namespace nimbara::backup {
namespace {

using Paths = std::set<storage::Path>;

// A longer time between two files may be a step of every clock, which must not expire the backup.
constexpr Duration max_counted_step = 24h;

bool has_console(const BackupReader& file) {
  return file.has_block(&proto::BackupBlock::has_console);
}

void add_paths(std::span<const BackupReader> files, Paths& paths) {
  for (const BackupReader& file : files) paths.insert(file.get_path());
}

// Returns the last chain since whose full file the times of the files have advanced by `retention`,
// or 0.
std::size_t find_last_expired_chain(const std::vector<BackupChain>& chains,
                                    std::int64_t end_time_us, Duration retention) {
  std::int64_t age_us = 0;
  for (std::size_t index = chains.size() - 1; index > 0; --index) {
    for (const BackupReader& file : chains[index].files | std::views::reverse) {
      const std::int64_t time_us = file.get_manifest().end_time_us();
      age_us += std::clamp<std::int64_t>(std::exchange(end_time_us, time_us) - time_us, 0,
                                         to_microseconds(max_counted_step));
    }
    if (age_us >= to_microseconds(retention)) return index;
  }
  return 0;
}

// Returns the last chain whose full file precedes every file that ends after `time_us`, or 0.
std::size_t find_first_retained_chain(const std::vector<BackupChain>& chains,
                                      std::int64_t time_us) {
  const std::int64_t now_us = history::to_time_us(WallTime::clock::now());
  std::size_t first_index = 0;
  for (std::size_t index = 0; index < chains.size(); ++index) {
    for (const BackupReader& file : chains[index].files) {
      const std::int64_t end_time_us = file.get_manifest().end_time_us();
      if (end_time_us > now_us) continue;  // A leader's clock was ahead.
      if (end_time_us > time_us) return first_index;
      if (file.get_manifest().is_full()) first_index = index;
    }
  }
  return first_index;
}

// Keeps the newest chain whose full file satisfies `has_copy`.
void keep_last_copy(const std::vector<BackupChain>& chains, bool (*has_copy)(const BackupReader&),
                    Paths& kept_paths) {
  for (const BackupChain& chain : chains | std::views::reverse) {
    if (has_copy(chain.files.front())) return add_paths(chain.files, kept_paths);
  }
}

// Keeps, for each BackupManifest.console_account, the chain up to the last file with that database.
void keep_last_console_copies(const std::vector<BackupChain>& chains, Paths& kept_paths) {
  std::map<std::string, std::span<const BackupReader>> prefixes;
  for (const BackupChain& chain : chains) {
    for (const BackupReader& file : chain.files) {
      const std::string& account = file.get_manifest().console_account();
      if (!account.empty()) prefixes[account] = {chain.files.data(), &file + 1};
    }
  }
  for (const auto& [account, files] : prefixes) add_paths(files, kept_paths);
}

// The full files in between are not needed, because the increments continue each other.
void keep_history_source(const std::vector<BackupChain>& chains, std::size_t index,
                         Paths& kept_paths) {
  const std::optional<std::size_t> history_index = find_history_chain(chains, index);
  if (!history_index || *history_index == index) return;
  chains[*history_index].files.front().read_blocks([](const auto&) {});
  add_paths(list_continued_files(chains, *history_index), kept_paths);
}

}  // namespace

void prune_backups(storage::FileSystem& file_system, const storage::Path& directory,
                   std::int64_t end_time_us, Duration retention, bool has_console_copy) try {
  const std::int64_t time_us = history::limit_to_present(end_time_us) - to_microseconds(retention);
  const auto numbers = storage::list_numbered_files(file_system, directory, backup_extension);
  if (numbers.empty()) return;
  read_intact_chains(file_system, directory, {}, [&](const std::vector<BackupChain>& chains) {
    const std::size_t index = std::min(find_first_retained_chain(chains, time_us),
                                       find_last_expired_chain(chains, end_time_us, retention));
    const BackupReader& first_file = chains[index].files.front();
    if (first_file.get_manifest().end_time_us() > time_us ||
        first_file.get_path() ==
            storage::make_numbered_path(directory, numbers.front(), backup_extension)) {
      return;
    }
    // If it is damaged, the retained times need the earlier chain.
    first_file.read_blocks([](const auto&) {});
    Paths kept_paths;
    keep_history_source(chains, index, kept_paths);
    keep_last_copy(chains, has_history, kept_paths);
    if (!has_console_copy) keep_last_copy(chains, has_console, kept_paths);
    keep_last_console_copies(chains, kept_paths);
    // Newest first, so that an interruption leaves chains that start with their full file.
    for (const std::uint64_t number : numbers | std::views::reverse) {
      const storage::Path path = storage::make_numbered_path(directory, number, backup_extension);
      if (path < first_file.get_path() && !kept_paths.contains(path)) file_system.remove_file(path);
    }
  });
} catch (const storage::DamageError& error) {
  spdlog::error("{}; no file is removed", error.what());
}

}  // namespace nimbara::backup
