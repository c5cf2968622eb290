#include "console/return_planner.h"

#include <fmt/format.h>

#include <ranges>
#include <thread>

#include "console/api_error.h"
#include "history/fields_digest.h"
#include "history/repayment_tracer.h"
#include "history/substitute_tracer.h"
#include "protocol/accounts.h"

namespace nimbara::console {
namespace {

using history::Entry;
using nlohmann::json;

using ItemStates = std::map<ObjectId, std::optional<history::ObjectState>>;

// It leaves room in an action and in a message payload for the rest of the command.
constexpr std::size_t max_content_list_byte_count = 15'000;
constexpr Duration history_commit_timeout = 8s;
constexpr Duration history_poll_interval = 20ms;

template <typename... Values>
[[noreturn]] void refuse_return(fmt::format_string<Values...> format, Values&&... values) {
  throw std::invalid_argument(fmt::format(format, std::forward<Values>(values)...));
}

std::string get_object_name(const proto::Object& object) {
  const json summary = summarize_object(object);
  for (const char* field : {"account", "name", "key", "type"}) {
    if (summary.contains(field)) return summary[field];
  }
  return fmt::format("{} {}", get_kind_name(object.data().kind()), object.id());
}

std::int64_t count_units(const proto::Object& item) {
  return std::max<std::int64_t>(item.data().quantity(), 1);
}

std::string join_goods(std::vector<std::string> goods) {
  constexpr std::size_t max_listed_count = 10;
  if (const std::size_t count = goods.size(); count > max_listed_count) {
    goods.resize(max_listed_count);
    goods.push_back(fmt::format("{} more", count - max_listed_count));
  }
  return fmt::to_string(fmt::join(goods, ", "));
}

std::string describe_item(const ReturnSource& source) {
  std::string text = fmt::format("{} x {}", source.count, get_object_name(*source.item));
  if (source.count < count_units(*source.item)) return text;  // A split leaves the contents.
  std::vector<std::string> moved_goods;
  std::vector<std::string> kept_goods;
  const auto add_goods = [&](const std::string& unit, std::int64_t count,
                             std::int64_t moved_count) {
    if (moved_count > 0) moved_goods.push_back(fmt::format("{} {}", moved_count, unit));
    if (moved_count < count) kept_goods.push_back(fmt::format("{} {}", count - moved_count, unit));
  };
  const auto get_moved_goods = [&](const proto::Object& item) -> history::ItemGoods {
    if (!source.returned_goods) return {{}, count_units(item), item.data().balance()};
    const auto goods = source.returned_goods->find(ObjectId{item.id()});
    return goods == source.returned_goods->end() ? history::ItemGoods() : goods->second;
  };
  add_goods("cash", source.item->data().balance(), get_moved_goods(*source.item).balance);
  for (const proto::Object& item : source.contents) {
    const history::ItemGoods goods = get_moved_goods(item);
    add_goods("x " + get_object_name(item), count_units(item), goods.unit_count);
    add_goods("cash", item.data().balance(), goods.balance);
  }
  if (!moved_goods.empty()) text += fmt::format(" (with {})", join_goods(moved_goods));
  if (!kept_goods.empty()) text += fmt::format(" (without {})", join_goods(kept_goods));
  return text;
}

std::string describe_source(const ReturnSource& source) {
  return fmt::format("{} from {}",
                     source.item ? describe_item(source) : fmt::format("{} cash", source.count),
                     get_object_name(source.root));
}

// Returns all units of the item.
ReturnSource make_item_source(const history::ObjectState& item) {
  if (item.holders.empty()) refuse_return("object {} is not held by anything", item.object.id());
  return {item.holders.back(), item.object, item.contents, count_units(item.object)};
}

void check_returnable(history::UnitTracer& tracer, const Entry& transfer, ObjectId owner) {
  if (!history::changes_root(transfer)) {
    refuse_return("entry {} moved no goods between two holders", transfer.sequence);
  }
  if (!transfer.depositors.empty() &&
      transfer.depositors[0].depositor.id == transfer.source_root.id) {
    refuse_return("entry {} stored the goods; return the entry that took them out",
                  transfer.sequence);
  }
  const bool is_from_other_player =
      transfer.source_root.key.starts_with(account_key_prefix) && transfer.source_root.id != owner;
  if (is_from_other_player || transfer.destination_root.id == owner ||
      history::get_lost_units(transfer, owner).end == 0) {
    refuse_return("this account lost nothing in entry {}", transfer.sequence);
  }
  if (tracer.has_gap_after(transfer)) {
    refuse_return("the history has a gap after entry {}; return the goods by item or amount",
                  transfer.sequence);
  }
}

std::vector<ReturnSource> locate_cash(const Backend& backend, const Entry& transfer) {
  if (transfer.destination.id != transfer.destination_root.id) {
    refuse_return("the cash went into item {}; return that item",
                  to_number(transfer.destination.id));
  }
  const auto payee = backend.history.find_object(transfer.destination.id);
  if (!payee) return {};
  return {{.root = payee->object, .count = payee->object.data().balance()}};
}

// Waits until the database has the entries of every state that has been read so far.
void wait_for_commit(const history::HistoryService& service) {
  const history::ServiceStatus status = service.get_status();
  const auto is_committed = [&](const history::ShardProgress& progress) {
    const std::size_t shard = to_number(progress.shard);
    return shard >= status.shards.size() ||
           progress.log_index >= status.shards[shard].applied_index;
  };
  const Instant deadline = Instant::clock::now() + history_commit_timeout;
  while (!std::ranges::all_of(service.get_reader().read_progress(), is_committed)) {
    if (Instant::clock::now() >= deadline) {
      throw ApiError(ErrorStatus::unavailable, "the history has not saved its latest entries");
    }
    std::this_thread::sleep_for(history_poll_interval);
  }
}

history::DigestLookup make_digest_lookup(const Backend& backend) {
  return [&backend](ObjectId id) {
    const auto item = backend.history.find_object(id);
    return item ? history::digest_fields(item->object.data()) : 0;
  };
}

// Returns the first entry that `state` lacks. It has those up to `applied_sequence`.
std::uint64_t find_end_sequence(history::Database& database, const history::ObjectState& state,
                                std::int64_t applied_sequence) {
  history::Statement rows = database.prepare(
      "SELECT sequence, shard, log_index FROM entries WHERE sequence > ? ORDER BY sequence");
  for (rows.bind(applied_sequence); rows.step();) {
    const auto shard = rows.get_integer<std::size_t>(1);
    if (shard >= state.log_indexes.size() ||
        rows.get_integer<LogIndex>(2) > state.log_indexes[shard]) {
      return rows.get_integer<std::uint64_t>(0);
    }
  }
  return history::max_index;
}

history::BagGoods list_present_goods(const ReturnSource& source) {
  history::BagGoods goods;
  const auto add_item = [&](const proto::Object& item) {
    goods[ObjectId{item.id()}] = {ObjectId{item.holder()}, count_units(item),
                                  item.data().balance()};
  };
  add_item(*source.item);
  std::ranges::for_each(source.contents, add_item);
  return goods;
}

// Sets ReturnSource::returned_goods. The snapshot `older_database` precedes `items`.
void select_returned_goods(const Backend& backend, const Entry& transfer,
                           history::Database& older_database, const ItemStates& items,
                           std::vector<ReturnSource>& sources) {
  const std::int64_t applied_sequence =
      older_database.query_integer("SELECT max(sequence) FROM entries");
  std::optional<history::UnitTracer> tracer;
  for (ReturnSource& source : sources) {
    const ObjectId bag{source.item->id()};
    history::BagGoods& goods = source.returned_goods.emplace(list_present_goods(source));
    if (source.contents.empty() && source.item->data().balance() == 0) continue;
    if (!tracer) {
      wait_for_commit(backend.history);
      tracer.emplace(backend.history.get_reader().get_file());
    }
    goods = history::select_transferred_goods(
        *tracer, transfer, bag, goods,
        find_end_sequence(tracer->get_database(), *items.at(bag), applied_sequence));
  }
}

std::vector<ReturnSource> locate_items(const Backend& backend, history::UnitTracer& tracer,
                                       const Entry& transfer, ObjectId owner,
                                       const history::Repayments& repayments) {
  ItemStates items;
  const auto find_root = [&](ObjectId stack) {
    const auto [item, is_new] = items.try_emplace(stack);
    if (is_new) item->second = backend.history.find_object(stack);
    return ObjectId{item->second ? make_item_source(*item->second).root.id() : 0};
  };
  const ObjectId receiver = transfer.destination_root.id;
  const ObjectId receiving_stack = history::get_receiving_stack(transfer);
  std::vector<history::UnitSource> unit_sources;
  history::Stacks other_units;
  std::int64_t receiving_count = 0;
  history::DebtLedger::Counts recovered_counts;
  for (const auto& [stack, units] :
       tracer.trace_units(transfer, owner, {.recovered_counts = &recovered_counts})) {
    const ObjectId root = find_root(stack);
    if (root == receiver && stack == receiving_stack) {
      receiving_count = history::count_units(units);
    } else if (root == receiver) {
      unit_sources.push_back({stack, history::count_units(units)});
    } else if (root != ObjectId{}) {
      other_units[stack] = units;
    }
  }
  // The receiver's equal units precede the traced units of other holders. The tracer exchanges them
  // for the units of the lowest stack ids.
  if (find_root(receiving_stack) == receiver) {
    const std::int64_t stack_size = count_units(items.at(receiving_stack)->object);
    for (auto& [stack, units] : other_units) {
      const history::Ranges exchanged =
          history::get_first_units(units, std::max<std::int64_t>(stack_size - receiving_count, 0));
      receiving_count += history::count_units(exchanged);
      units = history::subtract_units(units, exchanged);
    }
    std::erase_if(other_units, [](const auto& stack) { return stack.second.empty(); });
    unit_sources.push_back(
        {receiving_stack,
         receiving_count + repayments.ledger.count_recovered_units(transfer.sequence)});
  }
  // Other returns may have taken the units as substitutes while the transfer was repaid.
  std::int64_t reassigned_count = repayments.reassigned_count;
  for (const auto& [sequence, count] : recovered_counts) {
    if (count > 0 && history::find_repaid_transfer(*tracer.find_entry(sequence))) {
      reassigned_count += count;
    }
  }
  std::ranges::copy(
      history::substitute_repaid_units(tracer, transfer, owner, other_units, reassigned_count,
                                       find_root, make_digest_lookup(backend)),
      std::back_inserter(unit_sources));
  std::vector<ReturnSource> sources;
  for (const history::UnitSource& units : unit_sources) {
    // After an exchange of identities, traced units may be among those that repaid another loss.
    if (units.count == 0 || find_root(units.stack) == owner) continue;
    ReturnSource& source = sources.emplace_back(make_item_source(*items.at(units.stack)));
    source.count = std::min(source.count, units.count);
    source.repaid_transfer = units.repaid_transfer;
  }
  select_returned_goods(backend, transfer, tracer.get_database(), items, sources);
  return sources;
}

// Returns the first `count` units, or that much cash.
std::vector<ReturnSource> limit_sources(std::vector<ReturnSource> sources, std::int64_t count) {
  for (ReturnSource& source : sources) {
    source.count = std::min(source.count, count);
    count -= source.count;
  }
  std::erase_if(sources, [](const ReturnSource& source) { return source.count <= 0; });
  return sources;
}

// `from` and `item` select among the sources.
ReturnSource select_source(const Backend& backend, const std::vector<ReturnSource>& sources,
                           const json& arguments) {
  const auto is_named = [&](const char* parameter, std::uint64_t id) {
    return !arguments.contains(parameter) ||
           backend.city.resolve_object(arguments[parameter]) == ObjectId{id};
  };
  std::vector<ReturnSource> selected;
  std::vector<std::string> descriptions;
  for (const ReturnSource& source : sources) {
    const std::uint64_t item = source.item ? source.item->id() : 0;
    // Several sources in one stack are returned in their order.
    const bool is_repeated = item != 0 && !selected.empty() && selected.front().item->id() == item;
    if (is_named("from", source.root.id()) && is_named("item", item) && !is_repeated) {
      selected.push_back(source);
    }
    descriptions.push_back(describe_source(source));
    if (item != 0) descriptions.back() += fmt::format(" (item id:{})", item);
  }
  if (selected.size() == 1) return selected.front();
  refuse_return(
      "the return can take {}; {}", fmt::join(descriptions, ", "),
      selected.empty() ? "`from` or `item` names something else" : "repeat it with each `item`");
}

ReturnSource select_traced_source(const Backend& backend, const TransferTrace& trace,
                                  const json& arguments) {
  const std::uint64_t sequence = trace.transfer.sequence;
  if (trace.returned_count >= trace.lost_count) {
    refuse_return("the goods of entry {} have been returned already", sequence);
  }
  // Only staff can tell a repayment from an unrelated payment.
  const std::vector<ReturnSource>& sources =
      arguments.value("ignore_repayments", false) ? trace.sources_if_unpaid : trace.sources;
  if (sources.empty() && !trace.sources_if_unpaid.empty()) {
    if (trace.is_incomplete) {
      refuse_return(
          "the search for repayments of entry {} exceeds its limits, after finding {} of {}; if "
          "the goods are unpaid, repeat the return with `ignore_repayments`",
          sequence, trace.repaid_count, trace.lost_count);
    }
    refuse_return(
        "the receiver of entry {} has since passed {} of {} back to this account; if "
        "that was an unrelated payment, repeat the return with `ignore_repayments`",
        sequence, trace.repaid_count, trace.lost_count);
  }
  if (sources.empty()) {
    refuse_return(
        "no other holder has the goods of entry {}: they are used up, in a message, or were "
        "given back",
        sequence);
  }
  ReturnSource source = select_source(backend, sources, arguments);
  const char* parameter = source.item ? "quantity" : "amount";
  const std::int64_t count = arguments.value(parameter, source.count);
  if (count > source.count || arguments.contains(source.item ? "amount" : "quantity")) {
    refuse_return("expected only `{}`, of at most {}", parameter, describe_source(source));
  }
  source.count = count;
  return source;
}

ReturnSource select_named_source(const Backend& backend, const json& arguments) {
  if (!arguments.contains("item")) {
    if (!arguments.contains("amount")) refuse_return("transfer, item or amount is required");
    if (!arguments.contains("from")) refuse_return("an amount needs `from`");
    return {.root = backend.city.get_object(arguments["from"]).object,
            .count = arguments["amount"]};
  }
  if (arguments.contains("amount") && !arguments.contains("from")) {
    refuse_return("an amount needs `from`");
  }
  ReturnSource source = select_source(
      backend, {make_item_source(backend.city.get_object(arguments["item"]))}, arguments);
  if (source.count > 1 && !arguments.contains("quantity")) {
    refuse_return("quantity is required: the item is a stack of {} units", source.count);
  }
  source.count = arguments.value("quantity", source.count);
  return source;
}

void set_returned_goods(const ReturnSource& source, proto::StaffCommand::Restore& restore) {
  restore.set_item(source.item->id());
  restore.set_quantity(source.count);
  if (source.repaid_transfer) {
    restore.mutable_repaid_transfer()->set_id(source.repaid_transfer->id);
    restore.mutable_repaid_transfer()->set_sequence(source.repaid_transfer->sequence);
    restore.mutable_repaid_transfer()->set_owner(to_number(source.repaid_transfer->recipient));
  }
  if (!source.returned_goods) return;
  proto::StaffCommand::Restore::Contents& contents = *restore.mutable_contents();
  std::uint64_t previous_id = 0;
  for (const auto& [id, goods] : *source.returned_goods) {
    contents.add_id_deltas(to_number(id) - std::exchange(previous_id, to_number(id)));
    contents.add_quantities(goods.unit_count);
    contents.add_balances(goods.balance);
  }
  if (contents.ByteSizeLong() <= max_content_list_byte_count) return;
  if (*source.returned_goods != list_present_goods(source)) {
    refuse_return(
        "the list of the {} contents of item id:{} exceeds {} bytes; return it by `item` without "
        "`transfer`",
        contents.id_deltas_size() - 1, restore.item(), max_content_list_byte_count);
  }
  restore.clear_contents();
}

// The history lacks the effect of a pending return, so a trace that it affects would be wrong.
void check_pending_returns(const std::vector<Operation>& pending,
                           const proto::StaffCommand::Restore& restore) {
  for (const Operation& operation : pending) {
    const proto::StaffCommand::Restore& other = operation.action.staff().restore();
    if (other.transfer_id() == restore.transfer_id() ||
        (other.item() != 0 && other.item() == restore.item())) {
      throw ApiError(
          ErrorStatus::unavailable,
          fmt::format("operation {} returns the same goods, and is pending", operation.id));
    }
  }
}

}  // namespace

TransferTrace trace_transfer(const Backend& backend, std::uint64_t sequence, ObjectId owner) {
  backend.city.require_current_state();
  history::UnitTracer tracer(backend.history.get_reader().get_file());
  const std::optional<Entry> transfer = tracer.find_entry(sequence);
  if (!transfer) {
    throw ApiError(ErrorStatus::not_found, fmt::format("the history has no entry {}", sequence));
  }
  check_returnable(tracer, *transfer, owner);
  const bool is_cash = transfer->item.id == ObjectId{};
  const history::UnitRange units = history::get_lost_units(*transfer, owner);
  TransferTrace trace{*transfer, is_cash ? transfer->balance : units.end - units.begin,
                      tracer.count_returned_goods(*transfer, owner)};
  const std::int64_t remaining_count = trace.lost_count - trace.returned_count;
  if (remaining_count <= 0) return trace;
  // A transfer from a root that is no player, such as a fund, counts as the owner's loss.
  Entry loss = *transfer;
  if (loss.depositors.empty()) loss.source_root.id = owner;
  const history::Repayments repayments =
      history::trace_repayments(tracer.get_database(), loss, owner, make_digest_lookup(backend));
  trace.passed_count = repayments.passed_count;
  trace.repaid_count = std::min(remaining_count, repayments.ledger.count_repaid_goods(sequence));
  trace.sources_if_unpaid =
      limit_sources(is_cash ? locate_cash(backend, *transfer)
                            : locate_items(backend, tracer, *transfer, owner, repayments),
                    remaining_count);
  trace.is_incomplete = repayments.is_incomplete && trace.repaid_count < remaining_count;
  if (trace.is_incomplete) return trace;
  trace.sources = limit_sources(trace.sources_if_unpaid, remaining_count - trace.repaid_count);
  return trace;
}

void plan_return(Backend& backend, const json& arguments, Operation& operation) {
  const ObjectId recipient = backend.city.resolve_account(arguments["account"]);
  proto::StaffCommand::Restore& restore = *operation.action.mutable_staff()->mutable_restore();
  restore.set_recipient(to_number(recipient));
  const auto set_source = [&](const ReturnSource& source) {
    if (ObjectId{source.root.id()} == recipient)
      refuse_return("the account holds the goods already");
    operation.action.set_target(source.root.id());
    restore.set_amount(source.item ? arguments.value("amount", std::int64_t{0}) : source.count);
    if (!source.item) return describe_source(source);
    set_returned_goods(source, restore);
    return (restore.amount() == 0 ? "" : fmt::format("{} cash and ", restore.amount())) +
           describe_source(source);
  };
  if (!arguments.contains("transfer")) {
    operation.detail = history::format_json(set_source(select_named_source(backend, arguments)));
    return;
  }
  // In this order, a return that ends meanwhile is in the list or in the trace.
  const std::vector<Operation> pending = backend.operations.list_pending();
  const TransferTrace trace = trace_transfer(backend, arguments["transfer"], recipient);
  restore.set_transfer_id(history::get_entry_id(trace.transfer));
  restore.set_transfer_sequence(trace.transfer.sequence);
  check_pending_returns(pending, restore);  // Goods in a pending return's message have no source.
  std::string detail = set_source(select_traced_source(backend, trace, arguments));
  check_pending_returns(pending, restore);
  const std::int64_t remaining_count = trace.lost_count - trace.returned_count -
                                       trace.repaid_count - restore.quantity() - restore.amount();
  if (remaining_count > 0) {
    detail += fmt::format("; {} of {} not returned", remaining_count, trace.lost_count);
  } else if (remaining_count < 0) {
    detail += fmt::format("; ignores a repayment of {}", -remaining_count);
  }
  operation.detail = history::format_json(detail);
}

void to_json(json& json, const ReturnSource& source) {
  json = {{"from", summarize_object(source.root)},
          {source.item ? "quantity" : "amount", source.count},
          {"description", describe_source(source)}};
  if (source.item) json["item"] = summarize_object(*source.item);
}

void to_json(json& json, const TransferTrace& trace) {
  json = {{"transfer", trace.transfer},
          {"lost_count", trace.lost_count},
          {"returned_count", trace.returned_count},
          {"passed_count", trace.passed_count},
          {"repaid_count", trace.repaid_count},
          {"is_incomplete", trace.is_incomplete},
          {"sources", trace.sources},
          {"sources_if_unpaid", trace.sources_if_unpaid}};
}

}  // namespace nimbara::console
