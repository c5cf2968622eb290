#include "console/return_planner.h"

#include <fmt/format.h>

#include <ranges>

#include "console/api_error.h"
#include "game/objects.h"
#include "history/unit_tracer.h"
#include "protocol/accounts.h"

namespace nimbara::console {
namespace {

using history::Entry;
using nlohmann::json;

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

std::string describe_source(const ReturnSource& source) {
  std::string goods = source.item
                          ? fmt::format("{} x {}", source.count, get_object_name(*source.item))
                          : fmt::format("{} cash", source.count);
  constexpr std::size_t max_listed_count = 10;
  std::vector<std::string> contents;
  for (const proto::Object& item : source.contents | std::views::take(max_listed_count)) {
    contents.push_back(fmt::format("{} x {}", count_units(item), get_object_name(item)));
  }
  if (source.contents.size() > max_listed_count) {
    contents.push_back(fmt::format("{} more", source.contents.size() - max_listed_count));
  }
  if (!contents.empty()) goods += fmt::format(" (with {})", fmt::join(contents, ", "));
  return fmt::format("{} from {}", goods, get_object_name(source.root));
}

// Returns all units of the item.
ReturnSource make_item_source(const history::ObjectState& item) {
  if (item.holders.empty()) refuse_return("object {} is not held by anything", item.object.id());
  return {item.holders.back(), item.object, item.contents, count_units(item.object)};
}

void check_returnable(history::UnitTracer& tracer, const Entry& transfer, ObjectId owner) {
  constexpr std::array names{"transfer.move", "transfer.units", "transfer.cash",
                             "transfer.deliver"};
  if (!transfer.is_transfer || std::ranges::count(names, transfer.name) == 0 ||
      transfer.source_root.id == transfer.destination_root.id) {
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

std::vector<ReturnSource> locate_items(const Backend& backend, history::UnitTracer& tracer,
                                       const Entry& transfer, ObjectId owner) {
  std::vector<ReturnSource> sources;
  std::int64_t located_count = 0;
  for (const auto& [stack, count] : tracer.locate_units(transfer, owner)) {
    const auto item = backend.history.find_object(stack);
    if (!item) continue;
    ReturnSource source = make_item_source(*item);
    if (ObjectId{source.root.id()} == owner) continue;
    source.count = std::min(source.count, count);
    located_count += source.count;
    sources.push_back(std::move(source));
  }
  // The receiver's equal units precede the traced units of other holders.
  const auto stack = backend.history.find_object(history::get_receiving_stack(transfer));
  const auto is_receiver = [&](const ReturnSource& source) {
    return ObjectId{source.root.id()} == transfer.destination_root.id;
  };
  if (stack && !stack->holders.empty() && is_receiver(make_item_source(*stack))) {
    std::erase_if(sources, [&](const ReturnSource& source) {
      return source.item->id() == stack->object.id();
    });
    sources.push_back(make_item_source(*stack));
  }
  std::ranges::stable_partition(sources, is_receiver);
  // The tracer exchanges substitutes for the units of the lowest stack ids, so those come last.
  std::reverse(std::ranges::find_if_not(sources, is_receiver), sources.end());
  for (ReturnSource& source : sources) {
    source.count = std::min(source.count, located_count);
    located_count -= source.count;
    if (source.count < count_units(*source.item)) continue;  // A split leaves the contents.
    std::set<ObjectId> contents;
    for (const proto::Object& content : source.contents) contents.insert(ObjectId{content.id()});
    source.has_later_contents =
        (!contents.empty() || source.item->data().balance() > 0) &&
        tracer.has_later_contents(transfer, ObjectId{source.item->id()}, contents);
  }
  return sources;
}

// The states of different versions are not comparable.
bool have_different_fields(const proto::ObjectData& first, const proto::ObjectData& second) {
  const auto serialize_server_state = [](const proto::ObjectData& data) {
    proto::ServerState state = game::get_server_state(data);
    state.clear_script();  // A split does not copy it.
    return state.SerializeAsString();
  };
  return first.state_version() == second.state_version() &&
         (first.public_state() != second.public_state() ||
          first.controller_state() != second.controller_state() ||
          serialize_server_state(first) != serialize_server_state(second));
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
    if (is_named("from", source.root.id()) && is_named("item", item)) selected.push_back(source);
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
  if (source.has_later_contents) {
    refuse_return(
        "{} holds goods that were added after entry {}; return it by `item` without "
        "`transfer`, and then return those goods to their holder",
        describe_source(source), sequence);
  }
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
  trace.sources_if_unpaid = limit_sources(
      is_cash ? locate_cash(backend, *transfer) : locate_items(backend, tracer, *transfer, owner),
      remaining_count);
  // The history has no fields, so a stack that no longer exists counts as equal.
  const auto has_equal_units = [&](ObjectId id) {
    const auto stack = backend.history.find_object(id);
    return !stack || trace.sources_if_unpaid.empty() ||
           !have_different_fields(stack->object.data(),
                                  trace.sources_if_unpaid.front().item->data());
  };
  const history::Repayments repayments =
      tracer.count_repaid_goods(*transfer, owner, has_equal_units);
  trace.passed_count = repayments.passed_count;
  trace.repaid_count = std::min(remaining_count, repayments.repaid_count);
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
    restore.set_item(source.item->id());
    restore.set_quantity(source.count);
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
          {"sources", trace.sources},
          {"sources_if_unpaid", trace.sources_if_unpaid}};
}

}  // namespace nimbara::console
