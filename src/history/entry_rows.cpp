#include "history/entry_rows.h"

#include <nlohmann/json.hpp>

namespace nimbara::history {

KeyLookup::KeyLookup(Database& database)
    : statement_(database.prepare("SELECT key FROM keys WHERE object = ?")) {}

Party KeyLookup::make_party(ObjectId id) {
  return {id, id != ObjectId{} && statement_.bind(id).step() ? statement_.get_bytes(0) : ""};
}

std::vector<Entry> read_entries(Database& database, Statement& rows,
                                const std::function<bool(const Entry&)>& has_room) {
  KeyLookup keys(database);
  const auto get_party = [&](int column) {
    return keys.make_party(rows.get_integer<ObjectId>(column));
  };
  std::vector<Entry> entries;
  while ((entries.empty() || !has_room || has_room(entries.back())) && rows.step()) {
    entries.push_back({.sequence = rows.get_integer<std::uint64_t>(0),
                       .shard = rows.get_integer<ShardId>(1),
                       .log_id = rows.get_integer<std::uint64_t>(2),
                       .log_index = rows.get_integer<LogIndex>(3),
                       .ordinal = rows.get_integer(4),
                       .time_us = rows.get_integer(5),
                       .is_transfer = rows.get_integer<bool>(6),
                       .name = rows.get_bytes(7),
                       .actor = get_party(12),
                       .action = rows.get_bytes(13),
                       .arguments = rows.get_bytes(14),
                       .payload = rows.get_bytes(15),
                       .audience = rows.get_bytes(16),
                       .item = get_party(17),
                       .item_name = rows.get_bytes(18),
                       .source = get_party(19),
                       .source_root = get_party(20),
                       .destination = get_party(21),
                       .destination_root = get_party(22),
                       .balance = rows.get_integer(23),
                       .quantity = rows.get_integer(24),
                       .message = rows.get_integer<MessageId>(25)});
    // Schema version 1 lacks the last four columns, and version 2 the last two.
    if (rows.get_column_count() > 28) {
      entries.back().fields_digest = rows.get_integer<std::uint64_t>(28);
      if (!rows.is_null(29)) {
        nlohmann::json::parse(rows.get_bytes(29)).get_to(entries.back().content_digests);
      }
    }
    if (rows.get_column_count() > 26) {
      entries.back().stack_offset = rows.get_integer(26);
      for (const auto& pair : nlohmann::json::parse(rows.is_null(27) ? "[]" : rows.get_bytes(27))) {
        entries.back().depositors.push_back(
            {keys.make_party(pair.at(0).get<ObjectId>()), pair.at(1)});
      }
    }
    if (rows.is_null(8)) continue;
    entries.back().location = {rows.get_integer<InstanceId>(8), rows.get_real(9), rows.get_real(10),
                               rows.get_real(11)};
  }
  return entries;
}

std::optional<std::string> format_depositors(const std::vector<Deposit>& deposits) {
  if (deposits.empty()) return std::nullopt;
  nlohmann::json pairs = nlohmann::json::array();
  for (const Deposit& deposit : deposits) pairs.push_back({deposit.depositor.id, deposit.quantity});
  return pairs.dump();
}

std::optional<std::string> format_content_digests(const Entry& entry) {
  if (entry.content_digests.empty()) return std::nullopt;
  return nlohmann::json(entry.content_digests).dump();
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
