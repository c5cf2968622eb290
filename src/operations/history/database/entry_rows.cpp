#include "operations/history/database/entry_rows.h"

#include <charconv>
#include <nlohmann/json.hpp>

namespace nimbara::history {

KeyLookup::KeyLookup(Database& database)
    : statement_(database.prepare("SELECT key FROM keys WHERE object = ?")) {}

Party KeyLookup::make_party(ObjectId id) {
  return {id, id != ObjectId{} && statement_.bind(id).step() ? statement_.get_bytes(0) : ""};
}

Entry read_entry(const Statement& row, KeyLookup& keys) {
  const auto get_party = [&](int column) {
    return keys.make_party(row.get_integer<ObjectId>(column));
  };
  Entry entry{.sequence = row.get_integer<std::uint64_t>(0),
              .shard = row.get_integer<ShardId>(1),
              .log_id = row.get_integer<std::uint64_t>(2),
              .log_index = row.get_integer<LogIndex>(3),
              .ordinal = row.get_integer(4),
              .time_us = row.get_integer(5),
              .is_transfer = row.get_integer<bool>(6),
              .name = row.get_bytes(7),
              .actor = get_party(12),
              .action = row.get_bytes(13),
              .arguments = row.get_bytes(14),
              .payload = row.get_bytes(15),
              .audience = row.get_bytes(16),
              .item = get_party(17),
              .item_name = row.get_bytes(18),
              .source = get_party(19),
              .source_root = get_party(20),
              .destination = get_party(21),
              .destination_root = get_party(22),
              .balance = row.get_integer(23),
              .quantity = row.get_integer(24),
              .message = row.get_integer<MessageId>(25)};
  if (!row.is_null(8)) {
    entry.location = {row.get_integer<InstanceId>(8), row.get_real(9), row.get_real(10),
                      row.get_real(11)};
  }
  // A reader does not migrate the database, and needs no later column of an older schema.
  if (row.get_column_count() <= 30) return entry;
  entry.stack_offset = row.get_integer(26);
  entry.item_type = row.get_bytes(30);
  entry.transaction_index = row.get_integer<int>(32);
  if (row.is_null(31)) return entry;
  entry.contents.emplace();
  for (const auto& item : nlohmann::json::parse(row.get_bytes(31))) {
    entry.contents->push_back(
        {item.at(0).get<ObjectId>(), item.at(1), item.at(2), item.at(3), item.at(4)});
  }
  return entry;
}

std::vector<Entry> read_entries(Database& database, Statement& rows,
                                const std::function<bool(const Entry&)>& has_room) {
  KeyLookup keys(database);
  std::vector<Entry> entries;
  while ((entries.empty() || !has_room || has_room(entries.back())) && rows.step()) {
    entries.push_back(read_entry(rows, keys));
  }
  return entries;
}

// The mark's sequence may be that of another history. It is tried first, because a migration has no
// index of the positions yet.
std::optional<Entry> find_marked_entry(Database& database, const ReturnMark& mark) {
  constexpr std::size_t log_id_digit_count = 16;
  if (mark.id.size() <= log_id_digit_count) return std::nullopt;
  std::uint64_t log_id = 0;
  std::uint64_t log_index = 0;
  const char* separator = mark.id.data() + log_id_digit_count;
  std::from_chars(mark.id.data(), separator, log_id, 16);
  std::from_chars(separator + 1, mark.id.data() + mark.id.size(), log_index);
  // The last condition is get_entry_id.
  Statement row = database.prepare(
      "SELECT * FROM (SELECT * FROM entries WHERE sequence = ? UNION ALL "
      "SELECT * FROM entries WHERE log_id = ? AND log_index = ?) WHERE "
      "printf('%016x-%d-%s%d', log_id, log_index, iif(ordinal < 0, 'o', 'e'), abs(ordinal)) = ?");
  if (!row.bind(mark.sequence, log_id, log_index, mark.id).step()) return std::nullopt;
  KeyLookup keys(database);
  return read_entry(row, keys);
}

std::optional<std::string> format_contents(const Entry& entry) {
  if (!entry.contents) return std::nullopt;
  nlohmann::json items = nlohmann::json::array();
  for (const ItemGoods& item : *entry.contents) {
    items.push_back({item.id, item.name, item.type, item.unit_count, item.balance});
  }
  return format_json(items);
}

std::uint64_t read_last_sequence(Database& database) {
  return database.query_integer("SELECT sequence FROM last_sequence");
}

std::vector<Gap> read_gap_rows(Database& database) {
  std::vector<Gap> gaps;
  Statement rows = database.prepare("SELECT * FROM gaps ORDER BY rowid");
  while (rows.step()) {
    gaps.push_back({rows.get_integer<ShardId>(0), rows.get_integer<LogIndex>(1),
                    rows.get_integer<LogIndex>(2), rows.get_integer(3), rows.get_integer(4)});
  }
  return gaps;
}

}  // namespace nimbara::history
