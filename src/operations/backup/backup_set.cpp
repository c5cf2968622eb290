#include "operations/backup/backup_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "operations/backup/record_times.h"
#include "operations/history/database/time_text.h"
#include "storage/files.h"

namespace nimbara::backup {
namespace {

std::int64_t get_end_time_us(const BackupReader& file) { return file.get_manifest().end_time_us(); }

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

// Returns whether the chain `index` starts at the cut where the previous one ends.
bool is_adjacent_chain(const std::vector<BackupChain>& chains, std::size_t index) {
  return index > 0 && index < chains.size() &&
         have_equal_ends(chains[index - 1].files.back(), chains[index].files.front());
}

// Adds the increments of the adjacent chains, which have the rest of a shard that lagged.
std::vector<BackupReader> list_continued_files(const std::vector<BackupChain>& chains,
                                               std::size_t index) {
  std::vector<BackupReader> files = chains[index].files;
  while (is_adjacent_chain(chains, ++index)) {
    files.insert(files.end(), chains[index].files.begin() + 1, chains[index].files.end());
  }
  return files;
}

bool has_history(const BackupReader& file) {
  return file.get_manifest().is_full() && file.has_block(&proto::BackupBlock::has_history);
}

bool has_console(const BackupReader& file) {
  return file.get_manifest().is_full() && file.has_block(&proto::BackupBlock::has_console);
}

// Returns the duration of the shortest file that passes `time_us`, or 0 if none does.
std::int64_t measure_step_us(const std::vector<BackupReader>& files, std::int64_t time_us) {
  std::optional<std::int64_t> step_us;
  for (std::size_t index = 1; index < files.size(); ++index) {
    const std::int64_t start_us = get_end_time_us(files[index - 1]);
    const std::int64_t end_us = get_end_time_us(files[index]);
    if (start_us <= time_us && time_us < end_us && (!step_us || end_us - start_us < *step_us)) {
      step_us = end_us - start_us;
    }
  }
  return step_us.value_or(0);
}

std::vector<storage::Path> list_files(storage::FileSystem& file_system,
                                      const storage::Path& directory) {
  std::vector<storage::Path> paths;
  for (const auto number : storage::list_numbered_files(file_system, directory, backup_extension)) {
    paths.push_back(storage::make_numbered_path(directory, number, backup_extension));
  }
  return paths;
}

// Returns the newest chain of `paths` whose full file satisfies `has_copy`, or an empty span.
std::span<const storage::Path> find_newest_chain(storage::FileSystem& file_system,
                                                 std::span<const storage::Path> paths,
                                                 bool (*has_copy)(const BackupReader&)) {
  for (std::size_t index = paths.size(); index-- > 0;) {
    try {
      const BackupReader file(file_system, paths[index]);
      if (has_copy(file)) return paths.subspan(index);
      if (file.get_manifest().is_full()) paths = paths.first(index);
    } catch (const storage::DamageError& error) {
      spdlog::error("{}", error.what());
    }
  }
  return {};
}

// Returns, by BackupManifest.console_account, the chain up to the last file with that database.
std::map<std::string, std::span<const storage::Path>> find_last_console_copies(
    storage::FileSystem& file_system, std::span<const storage::Path> paths) {
  std::map<std::string, std::span<const storage::Path>> chains;
  for (std::size_t index = 0, full_index = 0; index < paths.size(); ++index) {
    try {
      const BackupReader file(file_system, paths[index]);
      if (file.get_manifest().is_full()) full_index = index;
      const std::string& account = file.get_manifest().console_account();
      if (!account.empty()) chains[account] = paths.first(index + 1).subspan(full_index);
    } catch (const storage::DamageError& error) {
      spdlog::error("{}", error.what());
    }
  }
  return chains;
}

// Returns the nearest adjacent chain at or before `index` whose copy of the history reaches its
// start, or else the nearest one with any copy.
std::optional<std::size_t> find_history_chain(const std::vector<BackupChain>& chains,
                                              std::size_t index) {
  std::optional<std::size_t> nearest_index;
  for (;; --index) {
    const BackupReader& file = chains[index].files.front();
    if (has_history(file)) {
      if (!file.get_manifest().is_history_behind()) return index;
      if (!nearest_index) nearest_index = index;
    }
    if (!is_adjacent_chain(chains, index)) return nearest_index;
  }
}

}  // namespace

std::vector<BackupChain> list_chains(storage::FileSystem& file_system, const storage::Path& source,
                                     const InterruptionCheck& check_interruption) {
  std::vector<BackupChain> chains(1);  // The first takes the error before any full file.
  for (const storage::Path& path : std::filesystem::is_directory(source)
                                       ? list_files(file_system, source)
                                       : std::vector{source}) {
    try {
      BackupReader file(file_system, path, check_interruption);
      if (file.get_manifest().is_full()) chains.emplace_back();
      BackupChain& chain = chains.back();
      if (!file.get_manifest().is_full() &&
          (chain.files.empty() ||
           !is_continuation(chain.files.back().get_manifest(), file.get_manifest()))) {
        chain.detached_files.push_back(std::move(file));
        throw storage::DamageError(path.string() + " continues a file that is missing");
      }
      chain.files.push_back(std::move(file));
      if (!chain.error.empty()) chain.skipped_errors.push_back(std::exchange(chain.error, {}));
    } catch (const storage::DamageError& error) {
      if (chains.back().error.empty()) chains.back().error = error.what();
    }
  }
  const std::string first_error = chains.front().error;
  chains.erase(chains.begin());
  if (chains.empty()) {
    throw std::runtime_error(first_error.empty() ? source.string() + " has no backup file"
                                                 : first_error);
  }
  if (!first_error.empty()) chains.front().skipped_errors.push_back(first_error);
  return chains;
}

std::vector<BackupReader> select_files(const std::vector<BackupChain>& chains,
                                       std::optional<std::int64_t> time_us) {
  if (!time_us && chains.back().error.empty()) return chains.back().files;
  std::vector<BackupReader> selected_files;
  for (std::size_t index = chains.size(); time_us && index-- > 0;) {
    if (*time_us < get_end_time_us(chains[index].files.front())) continue;
    std::vector<BackupReader> files = list_continued_files(chains, index);
    // A later chain may seem to cover the time because a clock was wrong at one of its ends.
    const bool is_closer = selected_files.empty() || measure_step_us(files, *time_us) <
                                                         measure_step_us(selected_files, *time_us);
    if (is_closer && *time_us <= get_end_time_us(files.back()) &&
        *time_us <= read_complete_time_us(files)) {
      selected_files = std::move(files);
    }
  }
  if (!selected_files.empty()) return selected_files;
  const auto next_chain = std::ranges::find_if(chains, [&](const BackupChain& chain) {
    return time_us && get_end_time_us(chain.files.front()) >= *time_us;
  });
  // Times are shown in milliseconds.
  if (next_chain != chains.end() &&
      read_complete_time_us({next_chain->files.data(), 1}) / 1'000 == *time_us / 1'000) {
    return {next_chain->files.front()};
  }
  throw std::runtime_error(fmt::format(
      "the backup does not have {}. It can restore:\n{}",
      time_us ? history::format_time(*time_us) : "its latest records; choose a time with --at",
      describe_restorable_times(chains)));
}

std::vector<BackupReader> extend_to_history(const std::vector<BackupChain>& chains,
                                            const std::vector<BackupReader>& files) {
  const storage::Path& full_path = files.front().get_path();
  std::size_t index = 0;
  while (chains.at(index).files.front().get_path() != full_path) ++index;
  try {
    const std::optional<std::size_t> history_index = find_history_chain(chains, index);
    if (!history_index) return files;
    std::vector<BackupReader> extended_files = list_continued_files(chains, *history_index);
    // Damage in the additional files must not prevent the restore of the world.
    for (const BackupReader& file : extended_files) {
      if (file.get_path() >= full_path) break;
      file.read_blocks([](const auto&) {});
    }
    return extended_files;
  } catch (const storage::DamageError& error) {
    spdlog::warn("{}", error.what());
    return files;
  }
}

std::string describe_restorable_times(const std::vector<BackupChain>& chains) {
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < chains.size(); ++index) {
    if (is_adjacent_chain(chains, index)) continue;
    const std::vector<BackupReader> files = list_continued_files(chains, index);
    // Rounded inward to the milliseconds that are shown, so that both ends can be typed.
    const std::int64_t start_us = (get_end_time_us(files.front()) + 999) / 1'000 * 1'000;
    const std::int64_t end_us = files.size() == 1 ? 0 : read_complete_time_us(files);
    lines.push_back(start_us < end_us
                        ? fmt::format("  {} to {}", history::format_time(start_us),
                                      history::format_time(end_us))
                        : "  " + history::format_time(read_complete_time_us({files.data(), 1})));
  }
  for (const BackupChain& chain : chains) {
    lines.insert(lines.end(), chain.skipped_errors.begin(), chain.skipped_errors.end());
    if (!chain.error.empty()) lines.push_back(chain.error);
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

std::vector<std::string> verify_chains(std::vector<BackupChain>& chains) {
  std::vector<std::string> errors;
  const auto verify_file = [&](const BackupReader& file) {
    try {
      file.read_blocks([](const auto&) {});
    } catch (const storage::DamageError& error) {
      errors.emplace_back(error.what());
    }
  };
  for (BackupChain& chain : chains) {
    std::ranges::move(std::exchange(chain.skipped_errors, {}), std::back_inserter(errors));
    const std::size_t error_count = errors.size();
    for (const BackupReader& file : std::exchange(chain.files, {})) {
      verify_file(file);
      if (errors.size() == error_count) chain.files.push_back(file);
    }
    if (!chain.error.empty()) errors.push_back(std::exchange(chain.error, {}));
    std::ranges::for_each(chain.detached_files, verify_file);
  }
  std::erase_if(chains, [](const BackupChain& chain) { return chain.files.empty(); });
  return errors;
}

void prune_backups(storage::FileSystem& file_system, const storage::Path& directory,
                   std::int64_t end_time_us, Duration retention, PruningOptions options) {
  const std::int64_t time_us = history::limit_to_present(end_time_us) - to_microseconds(retention);
  const std::vector<storage::Path> paths = list_files(file_system, directory);
  const std::int64_t now_us = history::to_time_us(WallTime::clock::now());
  std::size_t obsolete_count = 0;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    try {
      const BackupReader file(file_system, paths[index]);
      if (get_end_time_us(file) > now_us) continue;  // A leader's clock was ahead.
      if (get_end_time_us(file) > time_us) break;
      if (!file.get_manifest().is_full()) continue;
      if (options.verifies_full_file && index > 0) file.read_blocks([](const auto&) {});
      obsolete_count = index;
    } catch (const storage::DamageError& error) {
      spdlog::error("{}", error.what());
    }
  }
  const auto obsolete_paths = std::span(paths).first(obsolete_count);
  std::set<storage::Path> kept_paths;
  const auto keep_last_copy = [&](bool (*has_copy)(const BackupReader&)) {
    const auto chain = find_newest_chain(file_system, obsolete_paths, has_copy);
    if (!chain.empty() &&
        find_newest_chain(file_system, std::span(paths).subspan(obsolete_count), has_copy)
            .empty()) {
      kept_paths.insert(chain.begin(), chain.end());
    }
  };
  keep_last_copy(has_history);
  if (!options.has_console_copy) keep_last_copy(has_console);
  for (const auto& [account, chain] : find_last_console_copies(file_system, paths)) {
    kept_paths.insert(chain.begin(), chain.end());
  }
  // Newest first, so that an interruption leaves chains that start with their full file.
  for (const storage::Path& path : obsolete_paths | std::views::reverse) {
    if (!kept_paths.contains(path)) file_system.remove_file(path);
  }
}

}  // namespace nimbara::backup
