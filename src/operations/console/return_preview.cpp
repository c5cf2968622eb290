#include "operations/console/return_preview.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "core/planted_bugs.h"
#include "operations/console/api_error.h"
#include "operations/console/city_reader.h"
#include "operations/history/database/stash_ledger.h"
#include "operations/history/database/unit_tracer.h"
#include "protocol/codec/accounts.h"

namespace nimbara::console {
namespace {

using history::Database;
using history::Entry;
using history::ItemGoods;
using history::Loss;

constexpr std::size_t max_arrival_count = 5;

// An erased character has no key.
bool is_player(Database& database, const history::Party& party) {
  return party.key.starts_with(account_key_prefix) ||
         database.prepare("SELECT 1 FROM erased_characters WHERE object = ?").bind(party.id).step();
}

std::vector<history::StashTotal> read_source_totals(Database& database, const ReturnSource& source,
                                                    std::pair<ObjectId, ObjectId> players) {
  return history::read_stash_totals(
      database, ObjectId{source.root.id()},
      source.item ? std::optional(get_item_goods(*source.item).name) : std::nullopt, players);
}

// Compares the cash and the units of each type in `bag` with those that `transfer` has recorded.
std::vector<std::string> list_missing_goods(const Entry& transfer, const ReturnSource& bag) {
  std::vector<Loss> losses = history::count_losses(transfer, {});
  losses.front().add_returned(history::get_unit_count(transfer));  // The bag itself.
  history::deduct_goods(losses, std::nullopt, bag.item->data().balance());
  for (const proto::Object& item : bag.contents) {
    const ItemGoods goods = get_item_goods(item);
    history::deduct_goods(losses, goods, goods.unit_count);
    history::deduct_goods(losses, std::nullopt, goods.balance);
  }
  std::vector<std::string> missing_goods;
  for (const Loss& loss : losses) {
    if (loss.get_remaining_count() == 0) continue;
    missing_goods.push_back(describe_goods(loss.item, loss.get_remaining_count()));
  }
  return missing_goods;
}

// Returns how many units of the item of `source` its root has beyond the net deposits of the
// players who have neither lost nor brought the traced goods.
std::int64_t count_unclaimed_units(const ReturnInputs& inputs, Database& database,
                                   const ReturnSource& source, history::UnitTrace& trace,
                                   ObjectId player) {
  const ObjectId root{source.root.id()};
  if (!source.item || !history::StashLookup(database).has_totals(root)) return source.count;
  std::set<ObjectId> involved_players{player};
  for (const std::uint64_t sequence : trace.arrival_sequences[root])
    involved_players.insert(history::find_entry(database, sequence).value().source_root.id);
  const std::string name = get_item_goods(*source.item).name;
  std::int64_t unit_count = 0;
  if (const std::optional<history::ObjectState> stash = inputs.find_object(root)) {
    for (const proto::Object& item : stash->contents) {
      const ItemGoods goods = get_item_goods(item);
      if (goods.name == name) unit_count = history::add_counts(unit_count, goods.unit_count);
    }
  }
  return std::max<std::int64_t>(
      unit_count - history::sum_net_deposits(database, root, name, involved_players), 0);
}

// Returns the traced stacks, and the receiver's cash and items of the lost types.
std::vector<PreviewSource> list_sources(const ReturnInputs& inputs, Database& database,
                                        const ReturnPreview& preview, history::UnitTrace& trace,
                                        ObjectId player) {
  const Entry& transfer = *preview.transfer;
  std::map<ObjectId, std::int64_t> traced_counts = trace.unit_counts;
  std::vector<PreviewSource> sources;
  const auto add_source = [&](ReturnSource goods, std::int64_t traced_count) {
    goods =
        limit_source(database, std::move(goods), transfer, preview.losses, /*has_contents=*/true);
    traced_count = std::min(traced_count, goods.count);
    if (goods.count == 0 || ObjectId{goods.root.id()} == player) return;
    const std::int64_t suggested_count =
        traced_count == 0
            ? 0
            : std::min(traced_count, count_unclaimed_units(inputs, database, goods, trace, player));
    sources.push_back({std::move(goods), traced_count, suggested_count});
  };
  if (const auto receiver = inputs.find_object(transfer.destination_root.id)) {
    const bool is_cash = transfer.item.id == ObjectId{};
    add_source(make_cash_source(*receiver), is_cash ? transfer.balance : 0);
    for (const proto::Object& item : receiver->contents) {
      if (is_cash) {
        add_source({.root = receiver->object, .count = item.data().balance(), .cash_holder = item},
                   ObjectId{item.id()} == transfer.destination.id ? transfer.balance : 0);
      }
      if (history::find_loss(preview.losses, get_item_goods(item))) {
        traced_counts.try_emplace(ObjectId{item.id()});
      }
    }
  }
  for (const auto& [stack, traced_count] : traced_counts) {
    if (const auto item = inputs.find_object(stack))
      add_source(make_item_source(*item), traced_count);
  }
  std::ranges::stable_sort(sources, std::greater(), [&](const PreviewSource& source) {
    const ObjectId item{source.goods.item ? source.goods.item->id() : 0};
    const bool is_receiver = ObjectId{source.goods.root.id()} == transfer.destination_root.id;
    const bool is_traced = source.suggested_count > 0;
    return std::tuple{item == history::get_receiving_stack(transfer) && (is_receiver || is_traced),
                      is_traced, is_receiver, source.traced_count};
  });
  return sources;
}

std::vector<Arrival> read_arrivals(Database& database, const std::set<std::uint64_t>& sequences,
                                   ObjectId player) {
  std::vector<Arrival> arrivals;
  const std::size_t omitted_count =
      sequences.size() - std::min(sequences.size(), max_arrival_count);
  for (const std::uint64_t sequence : sequences | std::views::drop(omitted_count)) {
    Arrival& arrival =
        arrivals.emplace_back(Arrival{history::find_entry(database, sequence).value()});
    history::annotate_entries(database, {&arrival.entry, 1}, player);
    arrival.payments = history::list_payments(database, arrival.entry);
  }
  return arrivals;
}

// Whether the first source is the receiver with exactly the goods of the transfer.
bool are_goods_untouched(Database& database, const ReturnPreview& preview) {
  const Entry& transfer = *preview.transfer;
  if (preview.sources.empty()) return false;
  const ReturnSource& source = preview.sources.front().goods;
  if (ObjectId{source.root.id()} != transfer.destination_root.id) return false;
  if (transfer.item.id == ObjectId{}) {
    return !source.cash_holder && source.count == transfer.balance &&
           transfer.destination.id == transfer.destination_root.id;
  }
  std::vector<ObjectId> items;
  for (const ItemGoods& item : history::list_moved_items(transfer)) items.push_back(item.id);
  return source.item && ObjectId{source.item->id()} == items.front() &&
         source.count == history::get_unit_count(transfer) &&
         preview.sources.front().missing_goods.empty() &&
         !history::find_later_transfer(database, items, transfer.sequence);
}

// Returns what `player` may have had of the goods of a withdrawal from a stash, if other players
// have stored such goods there too.
std::optional<std::int64_t> find_net_deposit(const Entry& transfer, ObjectId player) {
  std::int64_t net_count = 0;
  bool is_shared = false;
  for (const history::StashTotal& total : transfer.stash_totals) {
    if (total.player.id != player) {
      is_shared = is_shared || total.stored_count > 0;
    } else {
      net_count = total.stored_count - history::add_counts(total.taken_count, total.returned_count);
    }
  }
  return is_shared ? std::optional(std::max<std::int64_t>(net_count, 0)) : std::nullopt;
}

// Without a record of the contents, the goods count that no later entry has put into the bag.
void add_earlier_contents(Database& database, const Entry& transfer, ReturnSource& source) {
  ReturnSource::MovedGoods& moved_goods = *source.moved_goods;
  for (const proto::Object& content : source.contents) {
    if (!moved_goods.contains(ObjectId{content.holder()})) continue;
    const ItemGoods goods =
        history::subtract_later_additions(database, get_item_goods(content), transfer.sequence);
    if (goods.unit_count > 0) moved_goods[goods.id] = goods;
  }
  source.has_inferred_contents = true;
}

void add_warnings(Database& database, ObjectId player, ReturnPreview& preview) {
  const Entry& transfer = *preview.transfer;
  const auto add_warning = [&](bool condition, const char* text) {
    if (condition) preview.warnings.emplace_back(text);
  };
  add_warning(transfer.source_root.id != player,
              "the goods came from no player, so the history can't tell whose they were");
  add_warning(
      std::ranges::any_of(transfer.stash_totals,
                          [&](const history::StashTotal& total) {
                            return total.player.id == transfer.destination_root.id &&
                                   total.taken_count <= total.stored_count;
                          }),
      "the receiver has taken no more of these goods from the stash than it has stored there");
  add_warning(!is_player(database, transfer.destination_root),
              "the receiver is no player, so it may hold other players' goods");
  add_warning(!are_goods_untouched(database, preview),
              "the goods have moved or changed since the transfer");
  add_warning(!preview.receipts.empty(),
              "such goods have since reached the player, or gone back to the source");
  add_warning(std::ranges::any_of(preview.losses, &Loss::returned_count),
              "staff have returned goods of this transfer before");
  const std::optional<std::int64_t> deposit_count = find_net_deposit(transfer, player);
  if (const std::int64_t count = preview.losses.front().get_remaining_count();
      deposit_count && *deposit_count < count) {
    preview.warnings.push_back(fmt::format(
        "the player's net deposit of these goods in the stash is {}, so the other {} may be "
        "other players'",
        *deposit_count, count - *deposit_count));
  }
  for (const PreviewSource& source : preview.sources) {
    if (!source.goods.has_inferred_contents || source.goods.contents.empty()) continue;
    const std::vector<std::string> additions = describe_contents(source.goods, /*are_moved=*/false);
    preview.warnings.push_back(
        "the entry does not record the item's contents, so the present ones are shown" +
        (additions.empty() ? "" : ", without these later additions: " + join_goods(additions)));
  }
}

}  // namespace

Entry read_returnable_transfer(Database& database, std::uint64_t sequence, ObjectId player) {
  std::optional<Entry> transfer = history::find_entry(database, sequence);
  if (!transfer) {
    throw ApiError(ErrorStatus::not_found, fmt::format("the history has no entry {}", sequence));
  }
  if (!history::changes_root(*transfer)) {
    throw std::invalid_argument(
        fmt::format("entry {} moved no goods between two holders", sequence));
  }
  if ((is_player(database, transfer->source_root) && transfer->source_root.id != player) ||
      transfer->destination_root.id == player) {
    throw std::invalid_argument(fmt::format("this account lost nothing in entry {}", sequence));
  }
  if (history::has_gap_after(database, *transfer)) {
    throw std::invalid_argument(fmt::format(
        "the history has a gap after entry {}; return the goods by item or amount", sequence));
  }
  return std::move(*transfer);
}

ReturnSource limit_source(Database& database, ReturnSource source, const Entry& transfer,
                          std::vector<Loss> losses, bool has_contents) {
  const auto deduct_loss = [&](const std::optional<ItemGoods>& item, std::int64_t count) {
    return history::deduct_goods(losses, item, count);
  };
  if (!source.item) {
    source.count = deduct_loss(std::nullopt, source.count);
    return source;
  }
  ItemGoods bag = get_item_goods(*source.item);
  source.count = deduct_loss(bag, std::min(source.count, bag.unit_count));
  has_contents &= source.count == bag.unit_count;  // A split leaves the contents.
  const std::vector<ItemGoods> recorded_items =
      has_contents ? history::list_moved_items(transfer) : std::vector<ItemGoods>();
  const auto get_recorded_goods = [&](ObjectId id) {
    const auto recorded = std::ranges::find(recorded_items, id, &ItemGoods::id);
    return recorded == recorded_items.end() ? ItemGoods() : *recorded;
  };
  if (is_bug_planted("return_repeats_contents")) {
    for (Loss& loss : losses) loss.returned_count = 0;
  }
  bag.unit_count = source.count;
  bag.balance =
      deduct_loss(std::nullopt, std::min(bag.balance, get_recorded_goods(bag.id).balance));
  ReturnSource::MovedGoods& moved_goods = source.moved_goods.emplace();
  moved_goods[bag.id] = bag;
  if (has_contents && bag.id == transfer.item.id && history::has_unrecorded_contents(transfer)) {
    add_earlier_contents(database, transfer, source);
    return source;
  }
  for (const proto::Object& content : source.contents) {
    ItemGoods goods = get_item_goods(content);
    const ItemGoods recorded = get_recorded_goods(goods.id);
    goods.unit_count = deduct_loss(goods, std::min(goods.unit_count, recorded.unit_count));
    if (goods.unit_count == 0) continue;
    goods.balance = deduct_loss(std::nullopt, std::min(goods.balance, recorded.balance));
    moved_goods[goods.id] = goods;
  }
  return source;
}

ReturnPreview preview_transfer(const ReturnInputs& inputs, std::uint64_t sequence,
                               ObjectId player) {
  Database database = inputs.open_history();
  ReturnPreview preview{history::read_last_sequence(database),
                        read_returnable_transfer(database, sequence, player)};
  Entry& transfer = *preview.transfer;
  history::annotate_entries(database, {&transfer, 1}, player);
  const std::vector<Entry> returns = history::list_returns(database, transfer);
  preview.losses = history::count_losses(transfer, returns);
  preview.receipts = history::list_receipts(database, transfer, player, preview.losses,
                                            max_preview_receipt_count + returns.size() + 1);
  std::erase_if(preview.receipts, [&](const Entry& receipt) {  // `losses` deducts those.
    return std::ranges::count(returns, receipt.sequence, &Entry::sequence) != 0;
  });
  if (preview.receipts.size() > max_preview_receipt_count) {
    preview.receipts.erase(preview.receipts.begin(),
                           preview.receipts.end() - max_preview_receipt_count);
    preview.warnings.push_back(
        fmt::format("only the latest {} receipts are listed", max_preview_receipt_count));
  }
  history::UnitTrace trace = history::trace_units(database, transfer, player);
  preview.sources = list_sources(inputs, database, preview, trace, player);
  const bool omits_traced_source = preview.sources.size() > max_preview_source_count &&
                                   preview.sources[max_preview_source_count].traced_count > 0;
  preview.sources.resize(std::min(preview.sources.size(), max_preview_source_count));
  std::map<ObjectId, std::vector<Arrival>> arrivals;
  for (PreviewSource& source : preview.sources) {
    const ObjectId root{source.goods.root.id()};
    if (!arrivals.contains(root)) {
      arrivals[root] = read_arrivals(database, trace.arrival_sequences[root], player);
    }
    source.arrivals = arrivals[root];
    if (const std::optional<std::int64_t> deposit_count = find_net_deposit(transfer, player))
      source.suggested_count = std::min(source.suggested_count, *deposit_count);
    source.stash_totals =
        read_source_totals(database, source.goods, {player, transfer.destination_root.id});
    if (source.goods.item && ObjectId{source.goods.item->id()} == transfer.item.id &&
        transfer.name != "transfer.units") {
      source.missing_goods = list_missing_goods(transfer, source.goods);
    }
  }
  add_warnings(database, player, preview);
  // Without a warning, the first source has all the goods.
  if (!preview.warnings.empty() && (trace.is_incomplete || omits_traced_source)) {
    preview.warnings.push_back(fmt::format("the trace ends after {} entries or {} sources",
                                           history::max_traced_entry_count,
                                           max_preview_source_count));
  }
  return preview;
}

ReturnPreview preview_source(Database& database, ReturnSource source, ObjectId player,
                             bool is_history_stalled) {
  ReturnPreview preview{history::read_last_sequence(database)};
  std::vector<history::StashTotal> totals = read_source_totals(database, source, {player, player});
  if (std::ranges::any_of(totals, [&](const auto& total) { return total.player.id != player; })) {
    preview.warnings.emplace_back("other players have stored or taken such goods at this holder");
  } else if (source.item &&
             history::is_shared_stash(database, ObjectId{source.root.id()}, player)) {
    // The totals of the item's name omit its contents and its former names.
    preview.warnings.emplace_back("other players have stored or taken goods at this holder");
  } else if (history::is_stash_kind(source.root.data().kind()) &&
             (is_history_stalled || !history::read_gap_rows(database).empty())) {
    preview.warnings.emplace_back(
        "the history is incomplete, so other players may have stored goods at this holder");
  }
  std::string digest = source.item ? digest_source(source) : "";
  preview.sources.push_back(
      {.goods = std::move(source), .digest = std::move(digest), .stash_totals = std::move(totals)});
  return preview;
}

void to_json(nlohmann::json& json, const Arrival& arrival) {
  json = {{"entry", arrival.entry}, {"payments", arrival.payments}};
}

void to_json(nlohmann::json& json, const PreviewSource& source) {
  json = {{"from", summarize_object(source.goods.get_holder())},
          {source.goods.item ? "quantity" : "amount", source.goods.count},
          {"description", describe_source(source.goods)},
          {"traced_count", source.traced_count},
          {"suggested_count", source.suggested_count},
          {"missing_goods", source.missing_goods},
          {"arrivals", source.arrivals},
          {"stash_totals", source.stash_totals}};
  if (source.goods.cash_holder) json["root"] = summarize_object(source.goods.root);
  if (!source.digest.empty()) json["digest"] = source.digest;
  if (!source.goods.item) return;
  json["item"] = summarize_object(*source.goods.item);
  json["has_contents"] = !source.goods.contents.empty() || source.goods.item->data().balance() > 0;
}

void to_json(nlohmann::json& json, const ReturnPreview& preview) {
  json = {{"as_of_sequence", preview.as_of_sequence},
          {"losses", nlohmann::json::array()},
          {"receipts", preview.receipts},
          {"sources", preview.sources},
          {"warnings", preview.warnings}};
  if (preview.transfer) json["transfer"] = *preview.transfer;
  for (const Loss& loss : preview.losses) {
    json["losses"].push_back(
        {{"lost_count", loss.lost_count}, {"returned_count", loss.returned_count}});
    if (loss.item) json["losses"].back()["item_name"] = loss.item->name;
  }
}

}  // namespace nimbara::console
