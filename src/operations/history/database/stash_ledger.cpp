#include "operations/history/database/stash_ledger.h"

#include "protocol/codec/accounts.h"
#include "protocol/game.pb.h"

namespace nimbara::history {
namespace {

// Returns the source root of the transfer that `mark` names, or 0. A restore may have raised its
// sequence.
ObjectId find_marked_source(Database& database, const ReturnMark& mark) {
  // The last condition is get_entry_id. The first row usually matches.
  Statement row = database.prepare(
      "SELECT source_root FROM entries WHERE sequence >= ? AND "
      "printf('%016x-%d-%s%d', log_id, log_index, iif(ordinal < 0, 'o', 'e'), abs(ordinal)) = ?");
  return row.bind(mark.sequence, mark.id).step() ? row.get_integer<ObjectId>(0) : ObjectId{};
}

}  // namespace

bool is_stash_kind(std::uint32_t kind) {
  return kind == proto::KIND_CONTAINER || kind == proto::KIND_PLAYER_VEHICLE;
}

StashLedger::StashLedger(Database& database)
    : database_(&database),
      select_stash_(database.prepare("SELECT 1 FROM stash_totals WHERE stash = ?")),
      add_total_(database.prepare(
          "INSERT INTO stash_totals SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7, iif(?5 > 0, ?8, NULL), ?8 "
          "WHERE EXISTS (SELECT 1 FROM keys WHERE object = ?4 AND instr(key, ?9) = 1) OR "
          "EXISTS (SELECT 1 FROM erased_characters WHERE object = ?4) ON CONFLICT DO UPDATE SET "
          "stored_count = stored_count + ?5, taken_count = taken_count + ?6, "
          "returned_count = returned_count + ?7, last_sequence = ?8, first_deposit_sequence = "
          "coalesce(first_deposit_sequence, excluded.first_deposit_sequence)")),
      insert_withdrawal_(database.prepare("INSERT INTO stash_withdrawals VALUES (?, ?, ?)")) {}

void StashLedger::apply_entry(const Entry& entry, std::uint64_t sequence) {
  if (!changes_root(entry)) return;
  const ObjectId source = entry.source_root.id;
  const ObjectId destination = entry.destination_root.id;
  if (entry.is_destination_stash)
    add_goods(entry, sequence, destination, source, Direction::stored);
  // The shard that delivers a message may lack its sender.
  if (entry.is_source_stash || (entry.message != MessageId{} && has_totals(source))) {
    add_goods(entry, sequence, source, destination, Direction::taken);
    insert_withdrawal_.run(source, sequence, entry.time_us);
  }
  if (const std::optional<ReturnMark> mark = find_return_mark(entry)) {
    const ObjectId stash = find_marked_source(*database_, *mark);
    if (stash != source && has_totals(stash)) {
      add_goods(entry, sequence, stash, destination, Direction::returned);
    }
  }
}

bool StashLedger::has_totals(ObjectId root) {
  const bool has_row = select_stash_.bind(root).step();
  select_stash_.reset();
  return has_row;
}

void StashLedger::add_goods(const Entry& entry, std::uint64_t sequence, ObjectId stash,
                            ObjectId player, Direction direction) {
  const auto add_count = [&](bool is_cash, const std::string& item_name, std::int64_t count) {
    const auto get_count = [&](Direction column) { return direction == column ? count : 0; };
    add_total_.run(stash, is_cash, item_name, player, get_count(Direction::stored),
                   get_count(Direction::taken), get_count(Direction::returned), sequence,
                   account_key_prefix);
  };
  for (const ItemGoods& item : list_moved_items(entry))
    add_count(false, item.name, item.unit_count);
  if (const std::int64_t cash = count_moved_cash(entry); cash > 0) add_count(true, "", cash);
}

std::vector<StashTotal> read_stash_totals(Database& database, ObjectId stash,
                                          const std::optional<std::string>& item_name,
                                          std::pair<ObjectId, ObjectId> players) {
  Statement rows = database.prepare(
      "WITH totals AS NOT MATERIALIZED (SELECT player, stored_count, taken_count, returned_count, "
      "last_sequence FROM stash_totals WHERE stash = ?1 AND is_cash = ?2 AND item_name = ?3) "
      "SELECT * FROM totals WHERE player IN (?4, ?5) UNION "
      "SELECT * FROM (SELECT * FROM totals ORDER BY last_sequence DESC LIMIT ?6) ORDER BY player");
  const std::string name = item_name.value_or("");
  rows.bind(stash, !item_name, name, players.first, players.second, max_stash_total_count);
  KeyLookup keys(database);
  std::vector<StashTotal> totals;
  while (rows.step()) {
    totals.push_back({keys.make_party(rows.get_integer<ObjectId>(0)), rows.get_integer(1),
                      rows.get_integer(2), rows.get_integer(3)});
  }
  return totals;
}

bool is_shared_stash(Database& database, ObjectId stash, ObjectId player) {
  Statement row = database.prepare("SELECT 1 FROM stash_totals WHERE stash = ? AND player != ?");
  return row.bind(stash, player).step();
}

void add_stash_withdrawals(Database& database, const ObjectQuery& query,
                           std::set<std::uint64_t>& sequences) {
  Statement stashes = database.prepare(
      "SELECT stash, min(first_deposit_sequence) FROM stash_totals WHERE player = ? AND "
      "first_deposit_sequence IS NOT NULL GROUP BY stash");
  Statement rows = database.prepare(
      "SELECT sequence FROM stash_withdrawals WHERE stash = ? AND sequence > ? AND sequence < ? "
      "AND time_us >= ? ORDER BY sequence DESC");
  for (stashes.bind(query.object); stashes.step();) {
    rows.bind(stashes.get_integer(0), stashes.get_integer(1), query.before_sequence,
              query.since_us);
    while (rows.step()) {
      const auto sequence = rows.get_integer<std::uint64_t>(0);
      if (sequences.size() == query.limit && sequence < *sequences.begin()) break;
      sequences.insert(sequence);
      if (sequences.size() > query.limit) sequences.erase(sequences.begin());
    }
  }
}

}  // namespace nimbara::history
