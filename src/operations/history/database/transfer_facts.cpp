#include "operations/history/database/transfer_facts.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "operations/history/database/stash_ledger.h"

namespace nimbara::history {
namespace {

constexpr auto returns_query =
    "SELECT * FROM entries WHERE is_transfer AND payload IS NOT NULL AND "
    "payload ->> '$.returned_transfer.id' = ? AND name = 'transfer.deliver' ORDER BY sequence";

bool may_have_goods(const Entry& entry, std::span<const Loss> losses) {
  return has_unrecorded_contents(entry) ||
         (count_moved_cash(entry) > 0 && find_loss(losses, std::nullopt)) ||
         std::ranges::any_of(list_moved_items(entry), [&](const ItemGoods& item) {
           return find_loss(losses, item).has_value();
         });
}

// Returns a JSON array of the names and types.
std::string format_item_names(std::span<const Loss> losses) {
  nlohmann::json names = nlohmann::json::array();
  for (const Loss& loss : losses) {
    if (loss.item) names.insert(names.end(), {loss.item->name, loss.item->type});
  }
  return format_json(names);
}

}  // namespace

std::optional<std::size_t> find_loss(std::span<const Loss> losses,
                                     const std::optional<ItemGoods>& item) {
  const auto loss = std::ranges::find_if(losses, [&](const Loss& candidate) {
    return item ? candidate.item && have_same_type(*candidate.item, *item) : !candidate.item;
  });
  if (loss == losses.end()) return std::nullopt;
  return loss - losses.begin();
}

std::int64_t deduct_goods(std::span<Loss> losses, const std::optional<ItemGoods>& item,
                          std::int64_t count) {
  const std::optional<std::size_t> index = find_loss(losses, item);
  if (!index) return 0;
  count = std::min(count, losses[*index].get_remaining_count());
  losses[*index].add_returned(count);
  return count;
}

std::optional<Entry> find_entry(Database& database, std::uint64_t sequence) {
  Statement row = database.prepare("SELECT * FROM entries WHERE sequence = ?");
  if (!row.bind(sequence).step()) return std::nullopt;
  KeyLookup keys(database);
  return read_entry(row, keys);
}

bool has_gap_after(Database& database, const Entry& transfer) {
  return std::ranges::any_of(read_gap_rows(database), [&](const Gap& gap) {
    return gap.shard == transfer.shard ? gap.last_index > transfer.log_index
                                       : gap.end_us > transfer.time_us;
  });
}

std::vector<Entry> list_returns(Database& database, const Entry& transfer) {
  Statement rows = database.prepare(returns_query);
  return read_entries(database, rows.bind(get_entry_id(transfer)));
}

std::vector<Loss> count_losses(const Entry& transfer, std::span<const Entry> returns) {
  std::vector<Loss> losses;
  for (const ItemGoods& item : list_moved_items(transfer)) {
    const std::optional<std::size_t> index = find_loss(losses, item);
    Loss& loss = index ? losses[*index] : losses.emplace_back(Loss{item});
    loss.lost_count = add_counts(loss.lost_count, item.unit_count);
  }
  if (const std::int64_t cash = count_moved_cash(transfer); cash > 0 || losses.empty()) {
    losses.push_back({.lost_count = cash});
  }
  const auto add_returned = [&](std::optional<std::size_t> index, std::int64_t count) {
    if (index) losses[*index].add_returned(count);
  };
  for (const Entry& delivery : returns) {
    add_returned(find_loss(losses, std::nullopt), count_moved_cash(delivery));
    for (const ItemGoods& item : list_moved_items(delivery)) {
      // If `transfer` lacks its type, the units of its renamed stack match no loss.
      const std::optional<std::size_t> index = find_loss(losses, item);
      add_returned(item.id == delivery.item.id ? index.value_or(0) : index, item.unit_count);
    }
  }
  return losses;
}

std::vector<Entry> list_receipts(Database& database, const Entry& transfer, ObjectId player,
                                 std::span<const Loss> losses, std::size_t limit) {
  // The last condition only saves reading rows that may_have_goods would reject.
  Statement rows = database.prepare(
      "SELECT entries.* FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "participants.sequence > ?3 AND is_transfer AND destination_root = ?2 AND "
      "(?1 = ?2 OR source_root = ?1) AND source_root IS NOT ?2 AND quantity >= 0 AND "
      "name IN ('transfer.move', 'transfer.units', 'transfer.cash', 'transfer.deliver', "
      "'transfer.create', 'transfer.mint') AND (?4 AND balance > 0 OR item IS NOT NULL AND "
      "(contents IS NOT '[]' OR EXISTS (SELECT 1 FROM json_each(?5) WHERE "
      "value IN (coalesce(item_name, ''), item_type)))) ORDER BY participants.sequence DESC");
  const std::string names = format_item_names(losses);
  KeyLookup keys(database);
  std::vector<Entry> receipts;
  const auto add_receipts = [&](ObjectId participant, ObjectId destination) {
    rows.bind(participant, destination, transfer.sequence,
              find_loss(losses, std::nullopt).has_value(), names);
    for (const std::size_t end = receipts.size() + limit; receipts.size() < end && rows.step();) {
      Entry entry = read_entry(rows, keys);
      if (may_have_goods(entry, losses)) receipts.push_back(std::move(entry));
    }
  };
  add_receipts(player, player);
  if (transfer.source_root.id != player) {
    add_receipts(transfer.destination_root.id, transfer.source_root.id);
  }
  std::ranges::sort(receipts, std::greater(), &Entry::sequence);
  receipts.resize(std::min(receipts.size(), limit));
  std::ranges::reverse(receipts);
  return receipts;
}

std::vector<Entry> list_payments(Database& database, const Entry& transfer) {
  // The entries of one record have one time.
  Statement rows = database.prepare(
      "SELECT payment.* FROM entries AS transfer JOIN entries AS payment "
      "USING (time_us, shard, log_index) WHERE transfer.sequence = ? AND payment.is_transfer AND "
      "(payment.transaction_index, payment.actor, payment.action) IS "
      "(transfer.transaction_index, transfer.actor, transfer.action) AND "
      "payment.source_root = transfer.destination_root ORDER BY payment.sequence");
  std::vector<Entry> payments = read_entries(database, rows.bind(transfer.sequence));
  std::erase_if(payments, [](const Entry& entry) {
    return !changes_root(entry) && entry.name != "transfer.send";
  });
  return payments;
}

std::optional<std::uint64_t> find_later_transfer(Database& database,
                                                 std::span<const ObjectId> objects,
                                                 std::uint64_t sequence) {
  Statement row = database.prepare(
      "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ? AND "
      "sequence > ? AND is_transfer");
  for (const ObjectId object : objects) {
    if (row.bind(object, sequence).step()) return row.get_integer<std::uint64_t>(0);
  }
  return std::nullopt;
}

ItemGoods subtract_later_additions(Database& database, ItemGoods goods, std::uint64_t sequence) {
  Statement rows = database.prepare(
      "SELECT name IN ('transfer.cash', 'transfer.units', 'transfer.mint') AS is_amount, "
      "max(quantity, 0), max(balance, 0) FROM participants JOIN entries USING (sequence) "
      "WHERE object = ?1 AND sequence > ?2 AND is_transfer AND "
      "iif(is_amount, destination = ?1, item = ?1)");
  for (rows.bind(goods.id, sequence); goods.unit_count > 0 && rows.step();) {
    const bool is_amount = rows.get_integer<bool>(0);
    goods.unit_count -=
        is_amount ? std::min(goods.unit_count, rows.get_integer(1)) : goods.unit_count;
    goods.balance -= std::min(goods.balance, rows.get_integer(2));
  }
  return goods;
}

void annotate_entries(Database& database, std::span<Entry> entries, ObjectId player) {
  Statement returns = database.prepare(returns_query);
  Statement withdrawal =
      database.prepare("SELECT 1 FROM stash_withdrawals WHERE stash = ? AND sequence = ?");
  for (Entry& entry : entries) {
    if (!changes_root(entry)) continue;
    if (returns.bind(get_entry_id(entry)).step()) {
      const std::vector<Loss> losses = count_losses(entry, list_returns(database, entry));
      entry.return_state = std::ranges::any_of(losses, &Loss::get_remaining_count)
                               ? ReturnState::partial
                               : ReturnState::complete;
    }
    if (withdrawal.bind(entry.source_root.id, entry.sequence).step()) {
      entry.stash_totals = read_stash_totals(
          database, entry.source_root.id,
          entry.item.id == ObjectId{} ? std::nullopt : std::optional(entry.item_name),
          {player, entry.destination_root.id});
    }
  }
}

}  // namespace nimbara::history
