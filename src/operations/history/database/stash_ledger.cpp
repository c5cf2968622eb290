#include "operations/history/database/stash_ledger.h"

#include <ranges>

#include "operations/history/database/unit_tracer.h"
#include "protocol/codec/accounts.h"
#include "protocol/game.pb.h"

namespace nimbara::history {
namespace {

// Returns the roots that may have put the goods of `transfer` into `stash` before `end_sequence`,
// the latest first. Cash is not traced, so the transfer's receiver is always the last.
std::vector<ObjectId> list_depositors(Database& database, const Entry& transfer, ObjectId player,
                                      ObjectId stash, std::uint64_t end_sequence) {
  std::vector<ObjectId> depositors;
  UnitTrace trace = trace_units(database, transfer, player);
  Statement row = database.prepare("SELECT source_root FROM entries WHERE sequence = ?");
  for (const std::uint64_t sequence : trace.arrival_sequences[stash] | std::views::reverse) {
    if (sequence < end_sequence && row.bind(sequence).step())
      depositors.push_back(row.get_integer<ObjectId>(0));
  }
  depositors.push_back(transfer.destination_root.id);
  return depositors;
}

// Calls `visit` with whether the goods are cash, their item name and their count.
template <typename Visitor>
void visit_goods(const Entry& entry, const Visitor& visit) {
  for (const ItemGoods& item : list_moved_items(entry)) visit(false, item.name, item.unit_count);
  if (const std::int64_t cash = count_moved_cash(entry); cash > 0) visit(true, "", cash);
}

}  // namespace

bool is_stash_kind(std::uint32_t kind) {
  return kind == proto::KIND_CONTAINER || kind == proto::KIND_PLAYER_VEHICLE;
}

StashLookup::StashLookup(Database& database)
    : statement_(database.prepare("SELECT 1 FROM stash_totals WHERE stash = ?")) {}

bool StashLookup::has_totals(ObjectId root) {
  const bool has_row = statement_.bind(root).step();
  statement_.reset();
  return has_row;
}

StashLedger::StashLedger(Database& database)
    : database_(&database),
      stashes_(database),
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
  const bool is_withdrawal =
      entry.is_source_stash || (entry.message != MessageId{} && stashes_.has_totals(source));
  if (is_withdrawal) insert_withdrawal_.run(source, sequence, entry.time_us);
  if (entry.is_staff_return) {
    apply_return(entry, sequence, is_withdrawal);
  } else if (is_withdrawal) {
    add_goods(entry, sequence, source, destination, Direction::taken);
  }
}

void StashLedger::apply_return(const Entry& entry, std::uint64_t sequence, bool is_from_stash) {
  const ObjectId source = entry.source_root.id;
  const ObjectId recipient = entry.destination_root.id;
  const std::optional<ReturnMark> mark = find_return_mark(entry);
  const std::optional<Entry> transfer = mark ? find_marked_entry(*database_, *mark) : std::nullopt;
  const ObjectId robbed_root = transfer ? transfer->source_root.id : ObjectId{};
  if (robbed_root != source && stashes_.has_totals(robbed_root))
    add_goods(entry, sequence, robbed_root, recipient, Direction::returned);
  if (!is_from_stash) return;
  // Goods that are back in the robbed stash have made up for their withdrawal, and are no deposit.
  std::vector<ObjectId> depositors;
  if (transfer && robbed_root != source)
    depositors = list_depositors(*database_, *transfer, recipient, source, sequence);
  std::erase(depositors, recipient);
  visit_goods(entry, [&](bool is_cash, const std::string& item_name, std::int64_t count) {
    for (const ObjectId depositor : depositors)
      count -= reduce_deposit({source, is_cash, item_name, depositor}, count);
    if (count > 0)
      add_count({source, is_cash, item_name, recipient}, sequence, Direction::returned, count);
  });
}

std::int64_t StashLedger::reduce_deposit(const TotalKey& key, std::int64_t max_count) {
  const std::string condition = " WHERE (stash, is_cash, item_name, player) = (?1, ?2, ?3, ?4)";
  Statement row = database_->prepare(
      "SELECT stored_count - taken_count - returned_count FROM stash_totals" + condition);
  if (!row.bind(key.stash, key.is_cash, key.item_name, key.player).step()) return 0;
  const std::int64_t count = std::clamp<std::int64_t>(row.get_integer(0), 0, max_count);
  row.reset();
  database_->prepare("UPDATE stash_totals SET stored_count = stored_count - ?5" + condition)
      .run(key.stash, key.is_cash, key.item_name, key.player, count);
  return count;
}

void StashLedger::add_goods(const Entry& entry, std::uint64_t sequence, ObjectId stash,
                            ObjectId player, Direction direction) {
  visit_goods(entry, [&](bool is_cash, const std::string& item_name, std::int64_t count) {
    add_count({stash, is_cash, item_name, player}, sequence, direction, count);
  });
}

void StashLedger::add_count(const TotalKey& key, std::uint64_t sequence, Direction direction,
                            std::int64_t count) {
  const auto get_count = [&](Direction column) { return direction == column ? count : 0; };
  add_total_.run(key.stash, key.is_cash, key.item_name, key.player, get_count(Direction::stored),
                 get_count(Direction::taken), get_count(Direction::returned), sequence,
                 account_key_prefix);
}

std::int64_t sum_net_deposits(Database& database, ObjectId stash,
                              const std::optional<std::string>& item_name,
                              const std::set<ObjectId>& excluded_players) {
  Statement rows = database.prepare(
      "SELECT player, stored_count - taken_count - returned_count AS net_count FROM stash_totals "
      "WHERE stash = ? AND is_cash = ? AND item_name = ? AND net_count > 0");
  const std::string name = item_name.value_or("");
  std::int64_t sum = 0;
  for (rows.bind(stash, !item_name, name); rows.step();) {
    if (!excluded_players.contains(rows.get_integer<ObjectId>(0)))
      sum = add_counts(sum, rows.get_integer(1));
  }
  return sum;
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
