#include "operations/bucket/bucket_catalog.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <ranges>

#include "auth/cipher.h"
#include "operations/history/database/time_text.h"

namespace nimbara::bucket {
namespace {

constexpr std::array<std::string_view, 3> kind_names{"increment", "full", "history"};
constexpr std::int64_t max_end_time_us = 253'402'300'799'999'999;  // The end of the year 9999.
// A longer time between two files may be a step of every clock, which must not expire the backup.
constexpr Duration max_counted_time_step = 24h;
// A restore replays every increment since the copy of the history that it uses.
constexpr Duration max_history_copy_age = 72h;

// Returns 0 for an invalid text.
template <typename Integer>
Integer parse_integer(const std::string& text, int base = 10) {
  Integer value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, base);
  return value;
}

std::optional<std::pair<FileName, std::uint32_t>> parse_part_name(const std::string& name) {
  std::vector<std::string> fields;
  boost::split(fields, name, [](char character) { return character == '/' || character == '-'; });
  if (fields.size() != 9) return std::nullopt;
  const auto* const kind = std::ranges::find(kind_names, fields[6]);
  if (kind == kind_names.end()) return std::nullopt;
  const FileName file{
      {parse_integer<std::uint64_t>(fields[0], 16), parse_integer<std::uint64_t>(fields[1], 16),
       parse_integer<std::uint64_t>(fields[2], 16)},
      parse_integer<std::uint64_t>(fields[3]),
      parse_integer<std::int64_t>(fields[4]),
      parse_integer<std::uint64_t>(fields[5]),
      static_cast<FileKind>(kind - kind_names.begin()),
      parse_integer<std::uint32_t>(fields[8])};
  const auto part_index = parse_integer<std::uint32_t>(fields[7]);
  if (part_index >= file.part_count || file.end_time_us > max_end_time_us ||
      file.get_object_name(part_index) != name) {
    return std::nullopt;
  }
  return std::pair(file, part_index);
}

std::string describe_run(const std::vector<FileName>& run) {
  return fmt::format("  --run {}  # {} to {}, log index {}, key {:016x}",
                     run.front().run.format_id(), history::format_time(run.front().end_time_us),
                     history::format_time(run.back().end_time_us), run.back().end_index_sum,
                     run.front().run.key_id);
}

// The run with the latest time is not certainly the newest if another cluster ran beside its own, a
// clock was wrong, or the key was replaced.
void check_newest_run(const std::vector<std::vector<FileName>>& runs,
                      const std::vector<FileName>& newest_run) {
  const FileName& newest = newest_run.back();
  std::int64_t cluster_start_us = newest.end_time_us;
  for (const std::vector<FileName>& run : runs) {
    if (run.front().run.log_id == newest.run.log_id)
      cluster_start_us = std::min(cluster_start_us, run.front().end_time_us);
  }
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::string> rivals;  // By key and cluster.
  for (const std::vector<FileName>& run : runs) {
    const FileName& last = run.back();
    const bool is_rival =
        last.run.log_id == newest.run.log_id   ? last.end_index_sum > newest.end_index_sum
        : last.run.key_id == newest.run.key_id ? last.end_time_us > cluster_start_us
                                               : last.end_time_us > newest.end_time_us;
    if (is_rival) rivals[{last.run.key_id, last.run.log_id}] = describe_run(run);
  }
  if (rivals.empty()) return;
  throw std::runtime_error(fmt::format(
      "the bucket has several backups that may be the newest. Choose one with its key; the given "
      "key is {:016x}:\n{}\n{}",
      newest.run.key_id, describe_run(newest_run), fmt::join(rivals | std::views::values, "\n")));
}

// Returns the latest time since which the times of the files have advanced by `retention`.
std::optional<std::int64_t> find_expiry_time_us(std::vector<std::int64_t> times_us,
                                                std::int64_t now_us, Duration retention) {
  std::erase_if(times_us, [&](std::int64_t time_us) { return time_us > now_us; });
  std::ranges::sort(times_us, std::greater());
  std::int64_t age_us = 0;
  for (const std::int64_t time_us : times_us) {
    age_us +=
        std::min(std::exchange(now_us, time_us) - time_us, to_microseconds(max_counted_time_step));
    if (age_us >= to_microseconds(retention)) return time_us;
  }
  return std::nullopt;
}

// Returns the index of the last full file up to `time_us` in the run that starts at `start_index`,
// or else `start_index`. If that file lacks the history, a slightly earlier one with it replaces
// it.
std::size_t find_base_file(const std::vector<FileName>& files, std::size_t start_index,
                           std::int64_t time_us) {
  std::size_t base_index = start_index;
  for (std::size_t index = start_index;
       index < files.size() && files[index].run == files[start_index].run &&
       files[index].end_time_us <= time_us;
       ++index) {
    const FileName& base = files[base_index];
    if (files[index].is_full() &&
        (files[index].kind >= base.kind ||
         files[index].end_time_us - base.end_time_us > to_microseconds(max_history_copy_age))) {
      base_index = index;
    }
  }
  return base_index;
}

}  // namespace

std::uint64_t compute_key_id(std::string_view encryption_key) {
  const std::string hash = compute_sha256("nimbara key id" + std::string(encryption_key));
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(hash.data()));
}

std::string get_erasure_object_name(std::uint64_t key_id) {
  return fmt::format("{:016x}/erasures", key_id);
}

std::string RunName::format_id() const { return fmt::format("{:016x}-{:016x}", log_id, run_id); }

std::string RunName::get_secrets_object_name() const {
  return fmt::format("{:016x}/{}/secrets", key_id, format_id());
}

std::string FileName::get_object_name(std::uint32_t part_index) const {
  return fmt::format("{:016x}/{}/{:010}-{}-{}-{}-{}-{}", run.key_id, run.format_id(), number,
                     end_time_us, end_index_sum, kind_names.at(static_cast<std::size_t>(kind)),
                     part_index, part_count);
}

BucketCatalog::BucketCatalog(const std::vector<std::string>& object_names) {
  for (const std::string& name : object_names) {
    if (const auto part = parse_part_name(name)) add_part(part->first, part->second);
  }
}

void BucketCatalog::add_part(const FileName& file, std::uint32_t part_index) {
  std::set<std::uint32_t>& indexes = part_indexes_[file];
  indexes.insert(part_index);
  if (indexes.size() == file.part_count) cuts_.emplace(file.run, file.end_index_sum);
}

std::optional<std::uint32_t> BucketCatalog::find_missing_part(const FileName& file) const {
  const auto indexes = part_indexes_.find(file);
  if (indexes == part_indexes_.end()) return 0;
  if (indexes->second.size() == file.part_count) return std::nullopt;
  std::uint32_t index = 0;
  while (indexes->second.contains(index)) ++index;
  return index;
}

std::vector<BucketCatalog::Run> BucketCatalog::list_runs() const {
  std::vector<Run> runs;
  for (const auto& [file, indexes] : part_indexes_) {
    if (indexes.size() != file.part_count) continue;
    if (runs.empty() || runs.back().back().run != file.run) runs.emplace_back();
    runs.back().push_back(file);
  }
  std::ranges::stable_sort(runs, {}, [](const Run& run) { return run.back().end_time_us; });
  return runs;
}

std::vector<FileName> BucketCatalog::list_files(std::uint64_t key_id,
                                                const std::string& run_id) const {
  const std::vector<Run> runs = list_runs();
  const auto last_run = std::find_if(runs.rbegin(), runs.rend(), [&](const Run& run) {
    return run.front().run.key_id == key_id &&
           (run_id.empty() || run.front().run.format_id() == run_id);
  });
  if (runs.empty()) throw std::runtime_error("the bucket has no backup below that prefix");
  if (last_run == runs.rend()) {
    throw std::runtime_error(fmt::format(
        "the bucket has no {} that is encrypted with the given key, whose id is {:016x}. Its "
        "newest backup is:\n{}",
        run_id.empty() ? "backup" : "run " + run_id, key_id, describe_run(runs.back())));
  }
  if (run_id.empty()) check_newest_run(runs, *last_run);
  std::vector<FileName> files;
  for (const Run& run : std::ranges::subrange(runs.begin(), last_run.base())) {
    if (run.front().run.key_id == key_id &&
        (run_id.empty() || run.front().run.log_id == last_run->front().run.log_id)) {
      files.insert(files.end(), run.begin(), run.end());
    }
  }
  return files;
}

std::vector<std::string> BucketCatalog::list_expired_objects(
    std::uint64_t key_id, std::int64_t now_us, Duration retention,
    const std::set<FileName>& kept_files) const {
  std::vector<Run> runs = list_runs();
  std::erase_if(runs, [&](const Run& run) { return run.front().run.key_id != key_id; });
  std::vector<std::int64_t> times_us;
  std::optional<FileName> last_history_file;
  for (const FileName& file : runs | std::views::join) {
    times_us.push_back(file.end_time_us);
    if (file.kind == FileKind::full_with_history) last_history_file = file;
  }
  const std::optional<std::int64_t> expiry_time_us =
      find_expiry_time_us(times_us, now_us, retention);
  if (!expiry_time_us) return {};

  std::map<RunName, std::uint64_t> first_kept_numbers;  // Without the wholly expired runs.
  for (const Run& run : runs) {
    if (run.back().end_time_us >= *expiry_time_us)
      first_kept_numbers[run.front().run] = run[find_base_file(run, 0, *expiry_time_us)].number;
  }
  std::vector<std::string> names;
  std::map<RunName, bool> is_run_kept;
  // Newest first, so that an interruption leaves increments with their full file.
  for (const auto& [file, indexes] : part_indexes_ | std::views::reverse) {
    if (file.run.key_id != key_id) continue;
    const auto first_number = first_kept_numbers.find(file.run);
    const bool is_kept =
        kept_files.contains(file) || file == last_history_file ||
        (first_number != first_kept_numbers.end() ? file.number >= first_number->second
                                                  : file.end_time_us >= *expiry_time_us);
    is_run_kept[file.run] |= is_kept;
    if (is_kept) continue;
    for (const std::uint32_t index : indexes) names.push_back(file.get_object_name(index));
  }
  // They come first, because only a run's files lead to their names.
  for (const auto& [run, is_kept] : is_run_kept) {
    if (!is_kept) names.insert(names.begin(), run.get_secrets_object_name());
  }
  return names;
}

std::size_t find_first_needed_file(const std::vector<FileName>& files,
                                   std::optional<std::int64_t> time_us) {
  const std::int64_t limit_us = time_us.value_or(std::numeric_limits<std::int64_t>::max());
  auto file = std::ranges::find_if(
      files, [&](const FileName& candidate) { return candidate.end_time_us >= limit_us; });
  if (file == files.end()) --file;
  const auto start = std::ranges::find(files, file->run, &FileName::run);
  return find_base_file(files, start - files.begin(), limit_us);
}

std::optional<FileName> find_concurrent_run(const std::vector<FileName>& files) {
  const auto first_file = std::ranges::find(files, files.back().run, &FileName::run);
  if (first_file == files.begin()) return std::nullopt;
  const FileName& other_file = *std::prev(first_file);
  if (other_file.run.log_id != first_file->run.log_id ||
      other_file.end_time_us <= first_file->end_time_us) {
    return std::nullopt;
  }
  return other_file;
}

}  // namespace nimbara::bucket
