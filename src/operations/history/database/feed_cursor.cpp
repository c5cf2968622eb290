#include "operations/history/database/feed_cursor.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <stdexcept>

#include "operations/history/database/sqlite.h"

namespace nimbara::history {
namespace {

constexpr int cursor_base = 36;

template <typename Integer>
void append_field(char separator, Integer value, std::string& text) {
  std::array<char, 16> digits{};
  text += separator;
  text.append(digits.begin(), std::to_chars(digits.begin(), digits.end(), value, cursor_base).ptr);
}

template <typename Integer>
Integer take_field(char separator, std::string_view& text) {
  Integer value{};
  if (text.starts_with(separator)) {
    const auto [end, error] = std::from_chars(text.begin() + 1, text.end(), value, cursor_base);
    text = {end, text.end()};
    if (error == std::errc()) return value;
  }
  throw std::invalid_argument("the cursor is malformed; expected an integer, or `next` of a page");
}

// Returns the first column of the first row, if that is not NULL.
template <typename... Values>
std::optional<std::uint64_t> find_sequence(Database& database, std::string_view query,
                                           const Values&... values) {
  Statement row = database.prepare(query);
  if (!row.bind(values...).step() || row.is_null(0)) return std::nullopt;
  return row.get_integer<std::uint64_t>(0);
}

// Returns the sequence up to which `position` has passed the entries of `shard`. The history may
// lack the position's entry: it may be behind, have a gap, or have dropped it, and a restore or a
// forced recovery may have undone it.
std::uint64_t find_passed_sequence(Database& database, ShardId shard,
                                   const FeedCursor::Position& position) {
  // Only an event is ever dropped, and a record's events ascend.
  if (const auto sequence = find_sequence(
          database,
          "SELECT max(sequence) FROM entries INDEXED BY entries_by_position WHERE log_id = ?1 AND "
          "log_index = ?2 AND shard = ?4 AND (ordinal = ?3 OR ordinal BETWEEN 0 AND ?3)",
          position.log_id, position.log_index, position.ordinal, shard))
    return *sequence;
  if (const auto sequence = find_sequence(
          database,
          "SELECT sequence FROM entries INDEXED BY entries_by_position WHERE log_id = ? AND "
          "log_index BETWEEN 1 AND ? - 1 AND shard = ? ORDER BY log_index DESC, sequence DESC "
          "LIMIT 1",
          position.log_id, position.log_index, shard))
    return *sequence;
  if (const auto sequence = find_sequence(
          database,
          "SELECT sequence FROM entries INDEXED BY entries_by_position WHERE log_id = "
          "? AND log_index > 0 AND shard = ? ORDER BY log_index, sequence LIMIT 1",
          position.log_id, shard))
    return *sequence - 1;
  // The position's log has continued an earlier one. The present log is not that, whatever its
  // times.
  return find_sequence(
             database,
             "SELECT sequence FROM entries INDEXED BY entries_by_time WHERE time_us <= ?1 "
             "AND shard = ?2 AND log_id IS NOT (SELECT log_id FROM shards WHERE shard = ?2) "
             "ORDER BY time_us DESC, sequence DESC LIMIT 1",
             position.time_us, shard)
      .value_or(0);
}

// Returns 0 for each shard without a position. A shard without entries gets no value.
std::vector<std::optional<std::uint64_t>> list_passed_sequences(Database& database,
                                                                const FeedCursor& cursor) {
  std::vector<std::optional<std::uint64_t>> sequences;
  while (const auto shard = find_sequence(
             database, "SELECT min(shard) FROM entries WHERE shard >= ?", sequences.size())) {
    const auto position = cursor.positions.find(static_cast<ShardId>(*shard));
    sequences.resize(*shard);
    sequences.emplace_back(position == cursor.positions.end()
                               ? 0
                               : find_passed_sequence(database, position->first, position->second));
  }
  return sequences;
}

}  // namespace

std::string format_feed_cursor(const FeedCursor& cursor) {
  std::string text;
  append_field('c', cursor.sequence, text);
  for (const auto& [shard, position] : cursor.positions) {
    append_field('_', to_number(shard), text);
    append_field('.', position.log_id, text);
    append_field('.', to_number(position.log_index), text);
    append_field('.', position.ordinal, text);
    append_field('.', position.time_us, text);
  }
  return text;
}

FeedCursor parse_feed_cursor(std::string_view text) {
  FeedCursor cursor{take_field<std::uint64_t>('c', text)};
  while (!text.empty()) {
    const ShardId shard{take_field<std::uint32_t>('_', text)};
    cursor.positions[shard] = {
        take_field<std::uint64_t>('.', text), LogIndex{take_field<std::uint64_t>('.', text)},
        take_field<std::int64_t>('.', text), take_field<std::int64_t>('.', text)};
  }
  return cursor;
}

LocalCursor resolve_feed_cursor(Database& database, const FeedCursor& cursor) {
  LocalCursor local{.scan_sequence = static_cast<std::uint64_t>(
                        database.query_integer("SELECT sequence FROM last_sequence"))};
  std::optional<std::uint64_t> min_passed_sequence;
  for (std::uint32_t shard = 0; const auto& passed : list_passed_sequences(database, cursor)) {
    local.passed_sequences.push_back(passed.value_or(0));
    if (passed) {
      min_passed_sequence = std::min(*passed, min_passed_sequence.value_or(*passed));
      if (const auto next = find_sequence(
              database, "SELECT min(sequence) FROM entries WHERE shard = ? AND sequence > ?", shard,
              *passed))
        local.scan_sequence = std::min(local.scan_sequence, *next - 1);
    }
    ++shard;
  }
  // Otherwise the sequence is another history's.
  const bool is_sequence_possible =
      cursor.sequence <= local.scan_sequence &&
      !find_sequence(database,
                     "SELECT 1 FROM sequence_jumps WHERE sequence > ?1 AND previous_sequence < ?1",
                     cursor.sequence);
  local.gap_sequence =
      std::max(min_passed_sequence.value_or(0), is_sequence_possible ? cursor.sequence : 0);
  return local;
}

FeedCursor advance_feed_cursor(Database& database, FeedCursor cursor, std::uint64_t sequence) {
  const auto passed_sequences = list_passed_sequences(database, cursor);
  Statement row = database.prepare(
      "SELECT log_id, log_index, ordinal, time_us FROM entries INDEXED BY entries_by_shard WHERE "
      "shard = ? AND sequence > ? AND sequence <= ? ORDER BY sequence DESC LIMIT 1");
  for (std::uint32_t shard = 0; shard < passed_sequences.size(); ++shard) {
    if (!row.bind(shard, passed_sequences[shard].value_or(0), sequence).step()) continue;
    cursor.positions[ShardId{shard}] = {row.get_integer<std::uint64_t>(0),
                                        row.get_integer<LogIndex>(1), row.get_integer(2),
                                        row.get_integer(3)};
  }
  cursor.sequence = sequence;
  return cursor;
}

}  // namespace nimbara::history
