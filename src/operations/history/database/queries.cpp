#include "operations/history/database/queries.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <future>
#include <nlohmann/json.hpp>
#include <span>

#include "operations/history/database/container_search.h"
#include "operations/history/database/entry_rows.h"
#include "operations/history/database/schema.h"
#include "operations/history/database/stash_ledger.h"
#include "operations/history/database/transfer_facts.h"

namespace nimbara::history {
namespace {

// Bounds the time of a page whose names select few entries.
constexpr std::uint64_t max_feed_scan_count = 200'000;
// Each entry of an object is on another page, so a cold query is bound by the disk's latency.
// Several connections overlap those reads. Entries never change, so the parts are consistent.
constexpr std::size_t max_part_count = 8;
constexpr std::size_t min_part_entry_count = 64;

void check_limit(std::size_t limit) {
  if (limit == 0 || limit > max_query_entry_count) {
    throw std::invalid_argument(
        fmt::format("limit is {}; expected 1 to {}", limit, max_query_entry_count));
  }
}

std::optional<ObjectId> parse_object_id(std::string_view text) {
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  if (error != std::errc() || end != text.end() || id == 0) return std::nullopt;
  return ObjectId{id};
}

// Returns a JSON array of GLOB patterns, in which only a final '*' of a name is special.
std::string make_name_patterns(const std::vector<std::string>& names) {
  if (names.size() > max_feed_name_count) {
    throw std::invalid_argument(
        fmt::format("the query has {} names; the limit is {}", names.size(), max_feed_name_count));
  }
  nlohmann::json patterns = nlohmann::json::array();
  for (const std::string& name : names) {
    std::string pattern;
    for (const char& character : name) {
      const bool is_escaped =
          character == '?' || character == '[' || (character == '*' && &character != &name.back());
      pattern += is_escaped ? fmt::format("[{}]", character) : std::string(1, character);
    }
    patterns.push_back(pattern);
  }
  return format_json(patterns);
}

std::size_t count_text_bytes(const Entry& entry) {
  return entry.payload.size() + entry.arguments.size() +
         (entry.contents && !entry.contents->empty() ? format_json(*entry.contents).size() : 0);
}

// `patterns` is a result of make_name_patterns. EventBudget describes the name of a source.
bool has_dropped_events(Database& database, const std::string& patterns, std::uint64_t cursor,
                        std::uint64_t next_cursor) {
  return next_cursor > cursor && database.query_integer("PRAGMA user_version") >= 5 &&
         database
             .prepare(
                 "SELECT 1 FROM dropped_ranges JOIN event_sources ON id = source "
                 "WHERE last_sequence > ?1 AND first_sequence <= ?2 AND (?3 = '[]' OR EXISTS ("
                 "SELECT 1 FROM json_each(?3) "
                 "WHERE substr(name, 1, instr(name || char(10), char(10)) - 1) GLOB value))")
             .bind(cursor, next_cursor, patterns)
             .step();
}

// Keeps only the name of a script's action. A private message's text is also in its arguments.
std::string remove_player_input(const std::string& arguments) {
  const nlohmann::json action = nlohmann::json::parse(arguments, nullptr, false);
  if (!action.contains("script")) return {};
  return format_json({{"script", {{"name", action["script"].at("name")}}}});
}

std::vector<Entry> read_entries_by_sequence(Database& database,
                                            std::span<const std::uint64_t> sequences) {
  Statement rows = database.prepare(
      "SELECT * FROM entries WHERE sequence IN (SELECT value FROM json_each(?)) ORDER BY sequence");
  return read_entries(database, rows.bind(fmt::format("[{}]", fmt::join(sequences, ","))));
}

bool has_sequence_jumps(Database& database) {
  return database.query_integer("PRAGMA user_version") >= 4;
}

// A cursor that a jump omits is of another history. That one has given the same sequences only to
// the entries before the first jump, so the cursor skips nothing only there. If that jump starts
// the history, the reader is told that it has handled some of the later entries.
void check_cursor_origin(Database& database, std::uint64_t cursor) {
  if (!has_sequence_jumps(database)) return;
  Statement omitting_jump = database.prepare(
      "SELECT 1 FROM sequence_jumps WHERE sequence > ?1 AND previous_sequence < ?1 AND "
      "(previous_sequence = 0 OR sequence > (SELECT min(sequence) FROM sequence_jumps))");
  if (!omitting_jump.bind(cursor).step()) return;
  throw std::invalid_argument(fmt::format(
      "the cursor {} is from before the history was rebuilt; continue with after=0, and skip the "
      "entries whose id you have handled",
      cursor));
}

// The sequences that a jump omits do not count towards max_feed_scan_count.
std::uint64_t find_scan_end(Database& database, std::uint64_t first_sequence) {
  std::uint64_t end = first_sequence + max_feed_scan_count;
  if (!has_sequence_jumps(database)) return end;
  Statement jumps = database.prepare(
      "SELECT previous_sequence, sequence - previous_sequence FROM sequence_jumps "
      "WHERE sequence > ? ORDER BY sequence");
  for (jumps.bind(first_sequence); jumps.step() && jumps.get_integer<std::uint64_t>(0) < end;) {
    end += jumps.get_integer<std::uint64_t>(1);
  }
  return end;
}

}  // namespace

bool has_gap_between(Database& database, std::uint64_t cursor, std::uint64_t next_cursor) {
  return has_sequence_jumps(database) &&
         database
             .prepare(
                 "SELECT 1 FROM sequence_jumps WHERE is_gap AND sequence > ? AND sequence <= ?")
             .bind(cursor, next_cursor)
             .step();
}

HistoryReader::HistoryReader(std::filesystem::path database_file)
    : database_file_(std::move(database_file)) {
  std::ignore = open_for_reading(database_file_);
}

std::optional<ObjectId> HistoryReader::resolve_object(const std::string& text,
                                                      const StateLookup& state) const {
  const std::vector<ObjectId> ids = list_named_objects(text, state);
  if (ids.size() > 1) {
    throw std::invalid_argument(fmt::format(
        "\"{}\" is ambiguous: use id:{} for the account or key of that name, or id:{} for the "
        "other object",
        text, to_number(ids[0]), to_number(ids[1])));
  }
  return ids.empty() ? std::nullopt : std::optional(ids.front());
}

std::vector<ObjectId> HistoryReader::list_named_objects(const std::string& text,
                                                        const StateLookup& state) const {
  constexpr std::string_view id_prefix = "id:";
  if (text.starts_with(id_prefix)) {
    if (const auto id = parse_object_id(text.substr(id_prefix.size()))) return {*id};
  }
  Database database = open_for_reading(database_file_);
  Statement row =
      database.prepare("SELECT object FROM keys WHERE key = ? ORDER BY time_us DESC LIMIT 1");
  std::vector<ObjectId> ids;
  for (const std::string& key : {text, "account:" + text}) {
    ObjectId owner = state.find_key_owner ? state.find_key_owner(key) : ObjectId{};
    if (owner == ObjectId{} && row.bind(key).step()) owner = row.get_integer<ObjectId>(0);
    if (owner == ObjectId{}) continue;
    if (text.starts_with("account:")) return {owner};
    ids.insert(ids.begin(), owner);
  }
  const std::optional<ObjectId> id = parse_object_id(text);
  if (!id || std::ranges::count(ids, *id) != 0) return ids;
  Statement known_object = database.prepare(
      "SELECT 1 FROM participants WHERE object = ?1 UNION ALL SELECT 1 FROM keys WHERE object = "
      "?1");
  if (ids.empty() || known_object.bind(*id).step() || (state.has_object && state.has_object(*id))) {
    ids.push_back(*id);
  }
  return ids;
}

std::vector<Entry> HistoryReader::read_object_history(const ObjectQuery& query) const {
  check_limit(query.limit);
  Database database = open_for_reading(database_file_);
  Statement rows = database.prepare(
      "SELECT sequence FROM participants WHERE object = ? AND sequence < ? AND time_us >= ? "
      "ORDER BY sequence DESC LIMIT ?");
  rows.bind(query.object, query.before_sequence, query.since_us, query.limit);
  std::set<std::uint64_t> page;
  while (rows.step()) page.insert(rows.get_integer<std::uint64_t>(0));
  add_container_transfers(database, query, page);
  const bool has_stash_tables = database.query_integer("PRAGMA user_version") >= 4;
  if (has_stash_tables && query.includes_stash_withdrawals)
    add_stash_withdrawals(database, query, page);
  const std::vector<std::uint64_t> sequences(page.begin(), page.end());

  const std::size_t part_size =
      std::max(min_part_entry_count, sequences.size() / max_part_count + 1);
  std::vector<std::future<std::vector<Entry>>> other_parts;
  const auto get_part = [&](std::size_t offset) {
    return std::span(sequences).subspan(offset, std::min(part_size, sequences.size() - offset));
  };
  for (std::size_t offset = part_size; offset < sequences.size(); offset += part_size) {
    other_parts.push_back(std::async(std::launch::async, [this, part = get_part(offset)] {
      Database connection = open_for_reading(database_file_);
      return read_entries_by_sequence(connection, part);
    }));
  }
  std::vector<Entry> entries = read_entries_by_sequence(database, get_part(0));
  for (auto& part : other_parts) std::ranges::move(part.get(), std::back_inserter(entries));
  if (has_stash_tables) annotate_entries(database, entries, query.object);
  return entries;
}

std::vector<DroppedEvents> HistoryReader::read_dropped_events(ObjectId object) const {
  Database database = open_for_reading(database_file_);
  if (database.query_integer("PRAGMA user_version") == 1) return {};
  Statement rows = database.prepare(
      "SELECT substr(name, 1, instr(name || char(10), char(10)) - 1) AS event, "
      "max(dropped_until_us) "
      "FROM event_sources WHERE player IN (0, ?) AND dropped_until_us IS NOT NULL AND "
      "event NOT GLOB 'transfer.*' AND event != 'script_error' GROUP BY event");
  std::vector<DroppedEvents> events;
  for (rows.bind(object); rows.step();) events.push_back({rows.get_bytes(0), rows.get_integer(1)});
  return events;
}

std::uint64_t HistoryReader::read_tail_cursor(std::uint64_t entry_count) const {
  return open_for_reading(database_file_)
      .query_integer(fmt::format(
          "SELECT sequence FROM entries ORDER BY sequence DESC LIMIT 1 OFFSET {}", entry_count));
}

FeedPage HistoryReader::read_feed(const FeedQuery& query) const {
  check_limit(query.limit);
  Database database = open_for_reading(database_file_);
  const std::uint64_t last_sequence = read_last_sequence(database);
  if (query.after_sequence > last_sequence) {
    throw std::invalid_argument(
        fmt::format("the cursor is {}, but the history ends at sequence {}; it may be a new one",
                    query.after_sequence, last_sequence));
  }
  check_cursor_origin(database, query.after_sequence);
  const LocalCursor cursor = query.after_cursor
                                 ? resolve_feed_cursor(database, *query.after_cursor)
                                 : LocalCursor{{}, query.after_sequence, query.after_sequence};
  // Sequences may jump, so the scan starts at the next one that exists.
  const std::uint64_t first_sequence = database.query_integer(
      fmt::format("SELECT coalesce(min(sequence), {}) FROM entries WHERE sequence > {}",
                  last_sequence, cursor.scan_sequence));
  FeedPage page;
  page.next_after_sequence = std::min(last_sequence, find_scan_end(database, first_sequence));
  Statement rows = database.prepare(
      "WITH patterns AS MATERIALIZED (SELECT value FROM json_each(?3)) "
      "SELECT * FROM entries WHERE sequence > ?1 AND sequence <= ?2 AND "
      "(?6 = '[]' OR sequence > coalesce(?6 ->> shard, 0)) AND "
      "iif(?3 = '[]', NOT is_transfer, EXISTS (SELECT 1 FROM patterns WHERE name GLOB value)) AND "
      "(NOT ?5 OR audience IS NULL OR audience ->> 'radius_m' IS NOT NULL OR "
      "audience ->> 'channel' = '*') ORDER BY sequence LIMIT ?4");
  const std::string patterns = make_name_patterns(query.names);
  rows.bind(cursor.scan_sequence, page.next_after_sequence, patterns, query.limit,
            query.omits_private_text, format_json(cursor.passed_sequences));
  std::size_t byte_count = 0;
  page.entries = read_entries(database, rows, [&](const Entry& entry) {
    byte_count += count_text_bytes(entry);
    return byte_count < query.max_text_byte_count;
  });
  if (query.omits_private_text) {
    for (Entry& entry : page.entries) entry.arguments = remove_player_input(entry.arguments);
  }
  if (page.entries.size() == query.limit || byte_count >= query.max_text_byte_count) {
    page.next_after_sequence = page.entries.back().sequence;
  }
  page.has_log_gap = has_gap_between(database, cursor.gap_sequence, page.next_after_sequence);
  page.has_gap = page.has_log_gap || has_dropped_events(database, patterns, cursor.gap_sequence,
                                                        page.next_after_sequence);
  page.has_more = page.next_after_sequence < last_sequence;
  return page;
}

FeedCursor HistoryReader::advance_cursor(FeedCursor cursor, std::uint64_t sequence) const {
  Database database = open_for_reading(database_file_);
  return advance_feed_cursor(database, std::move(cursor), sequence);
}

std::vector<Gap> HistoryReader::read_gaps() const {
  Database database = open_for_reading(database_file_);
  return read_gap_rows(database);
}

std::vector<KnownNode> read_known_nodes(Database& database) {
  Statement rows = database.prepare("SELECT name, state, shard, time_us FROM nodes ORDER BY id");
  std::vector<KnownNode> nodes;
  while (rows.step()) {
    nodes.push_back({rows.get_bytes(0), rows.get_integer<KnownNode::State>(1),
                     rows.get_integer<ShardId>(2), rows.get_integer(3)});
  }
  return nodes;
}

std::vector<KnownNode> HistoryReader::read_failed_nodes(std::int64_t now_us) const {
  // A node returns to its former shard after 10 s without a session in the new one.
  constexpr std::int64_t max_shard_change_us = 20'000'000;
  Database database = open_for_reading(database_file_);
  std::vector<KnownNode> nodes = read_known_nodes(database);
  std::erase_if(nodes, [&](const KnownNode& node) {
    using enum KnownNode::State;
    if (node.state == changing_shard) return now_us < node.time_us + max_shard_change_us;
    return node.state != failed && node.state != left_in_gap;
  });
  return nodes;
}

std::vector<ShardProgress> HistoryReader::read_progress() const {
  Database database = open_for_reading(database_file_);
  Statement rows = database.prepare("SELECT * FROM shards ORDER BY shard");
  std::vector<ShardProgress> shards;
  while (rows.step()) {
    shards.push_back({rows.get_integer<ShardId>(0), rows.get_integer<std::uint64_t>(1),
                      rows.get_integer<LogIndex>(2), rows.get_integer(3),
                      rows.get_integer<LogIndex>(4)});
  }
  return shards;
}

void to_json(nlohmann::json& json, const DroppedEvents& events) {
  json = {{"name", events.name}, {"until_us", events.until_us}};
}

void to_json(nlohmann::json& json, const Gap& gap) {
  json = {{"shard", to_number(gap.shard)},
          {"first_index", to_number(gap.first_index)},
          {"last_index", to_number(gap.last_index)},
          {"start_us", gap.start_us},
          {"end_us", gap.end_us}};
}

}  // namespace nimbara::history
