#include "operations/console/return_planner.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/planted_bugs.h"
#include "operations/console/api_error.h"

namespace nimbara::console {
namespace {

using history::Database;
using history::Entry;
using history::Loss;
using Restore = proto::StaffCommand::Restore;

struct ReturnPlan {
  ReturnSource source;
  std::string detail;
};

template <typename... Values>
[[noreturn]] void refuse_return(fmt::format_string<Values...> format, Values&&... values) {
  throw std::invalid_argument(fmt::format(format, std::forward<Values>(values)...));
}

[[noreturn]] void refuse_outdated_preview(std::uint64_t sequence) {
  throw ReturnConflict(
      ReturnConflict::Cause::outdated,
      fmt::format("entry {} involves these goods, and follows the preview", sequence));
}

void require_no_warnings(const ReturnPreview& preview) {
  if (preview.warnings.empty()) return;
  throw ReturnConflict(ReturnConflict::Cause::unconfirmed,
                       fmt::to_string(fmt::join(preview.warnings, "; ")));
}

// Cash has no identity, so its holder's entries matter only if players share it.
void require_unchanged_source(Database& database, const ReturnSource& source,
                              const ReturnRequest& request, bool is_history_stalled) {
  const ReturnPreview preview =
      preview_source(database, source, request.recipient, is_history_stalled);
  if (*request.as_of_sequence > preview.as_of_sequence) {
    refuse_return("as_of_sequence is {}, but the history ends at sequence {}",
                  *request.as_of_sequence, preview.as_of_sequence);
  }
  if (is_bug_planted("return_ignores_changed_bag") && source.count == request.quantity &&
      source.root.id() == request.from->object.id()) {
    return;
  }
  if (request.digest) {
    if (source.item && *request.digest == digest_source(source)) return;
    throw ReturnConflict(ReturnConflict::Cause::outdated,
                         "the goods have changed since the preview");
  }
  std::vector<ObjectId> objects;
  if (source.item) {
    if (is_history_stalled ||
        history::has_gap_between(database, *request.as_of_sequence, preview.as_of_sequence)) {
      throw ReturnConflict(ReturnConflict::Cause::outdated,
                           "the history is incomplete since the preview, so only its `digest` can "
                           "show that the goods are unchanged");
    }
    objects.push_back(ObjectId{source.item->id()});
    for (const proto::Object& item : source.contents) objects.push_back(ObjectId{item.id()});
  } else if (!preview.warnings.empty()) {
    objects.push_back(ObjectId{source.root.id()});
  }
  if (source.cash_holder) objects.push_back(ObjectId{source.cash_holder->id()});
  if (const auto later = history::find_later_transfer(database, objects, *request.as_of_sequence)) {
    refuse_outdated_preview(*later);
  }
}

// Returns all that `item` or `from` has.
ReturnSource get_named_source(const ReturnRequest& request) {
  if (request.item) return make_item_source(*request.item);
  if (!request.from) {
    refuse_return("{}",
                  request.amount ? "an amount needs `from`" : "transfer, item or from is required");
  }
  return make_cash_source(*request.from);
}

// Returns the named units or cash, if a confirmed preview of them is still current.
ReturnSource select_named_goods(Database& database, const ReturnRequest& request,
                                bool is_history_stalled) {
  ReturnSource source = get_named_source(request);
  if (request.as_of_sequence) {
    if (!request.from) refuse_return("as_of_sequence needs `from`, the holder in the preview");
    require_unchanged_source(database, source, request, is_history_stalled);
  }
  if (request.from && request.from->object.id() != source.get_holder().id()) {
    refuse_return("the return can take {}; `from` names another holder", describe_source(source));
  }
  if (!source.item && !request.amount) refuse_return("item or amount is required");
  if (source.item && source.count > 1 && !request.quantity) {
    refuse_return("quantity is required: the item is a stack of {} units", source.count);
  }
  source.count = source.item ? request.quantity.value_or(1) : *request.amount;
  return source;
}

ReturnPlan plan_named_return(const ReturnInputs& inputs, const ReturnRequest& request,
                             Restore& restore) {
  if (!request.has_contents) refuse_return("with_contents needs `transfer`");
  const bool is_stalled = inputs.is_history_stalled();
  Database database = inputs.open_history();
  ReturnPlan plan{select_named_goods(database, request, is_stalled)};
  select_present_goods(plan.source);
  plan.detail = describe_source(plan.source);
  if (!request.as_of_sequence) {
    require_no_warnings(preview_source(database, plan.source, request.recipient, is_stalled));
  }
  if (!request.item || !request.amount) return plan;
  if (!request.from) refuse_return("an amount needs `from`");
  if (!preview_source(database, {.root = plan.source.root}, request.recipient, is_stalled)
           .warnings.empty()) {
    refuse_return("other players may share the cash of `from`; return the amount by itself");
  }
  restore.set_amount(*request.amount);
  plan.detail = fmt::format("{} cash and {}", *request.amount, plan.detail);
  return plan;
}

// Returns the goods of a transfer that has no warning. `from` and `item` must agree with them.
ReturnSource select_untouched_goods(const ReturnInputs& inputs, const ReturnRequest& request) {
  ReturnPreview preview = preview_transfer(inputs, *request.transfer, request.recipient);
  require_no_warnings(preview);
  ReturnSource source = std::move(preview.sources.front().goods);
  if ((request.from && request.from->object.id() != source.root.id()) ||
      (request.item && (!source.item || request.item->object.id() != source.item->id()))) {
    refuse_return(
        "without as_of_sequence, the return can take {}; `from` or `item` names "
        "something else",
        describe_source(source));
  }
  source.count = (source.item ? request.quantity : request.amount).value_or(source.count);
  return source;
}

// Returns a text like "; 3 of 4 not returned", or "" if `source` has the rest of `losses`.
std::string describe_remaining_goods(const ReturnSource& source, std::vector<Loss> losses) {
  if (!source.item) history::deduct_goods(losses, std::nullopt, source.count);
  for (const auto& [id, goods] : source.moved_goods.value_or(ReturnSource::MovedGoods())) {
    history::deduct_goods(losses, goods, goods.unit_count);
    history::deduct_goods(losses, std::nullopt, goods.balance);
  }
  std::vector<std::string> goods;
  for (const Loss& loss : losses) {
    const std::int64_t count = loss.get_remaining_count();
    if (count == 0) continue;
    goods.push_back(losses.size() == 1 ? fmt::format("{} of {}", count, loss.lost_count)
                                       : describe_goods(loss.item, count));
  }
  return goods.empty() ? "" : fmt::format("; {} not returned", join_goods(goods));
}

// The history lacks the effect of a pending return, so the remaining counts would be wrong.
void check_pending_returns(const std::vector<Operation>& pending, const std::string& transfer_id) {
  for (const Operation& operation : pending) {
    if (operation.action.staff().restore().transfer_id() != transfer_id) continue;
    throw ApiError(
        ErrorStatus::unavailable,
        fmt::format("operation {} returns the same goods, and is pending", operation.id));
  }
}

ReturnPlan plan_transfer_return(const ReturnInputs& inputs, const ReturnRequest& request,
                                const std::vector<Operation>& pending, Restore& restore) {
  const bool is_stalled = inputs.is_history_stalled();
  Database database = inputs.open_history();
  const Entry transfer = read_returnable_transfer(database, *request.transfer, request.recipient);
  restore.set_transfer_id(history::get_entry_id(transfer));
  restore.set_transfer_sequence(transfer.sequence);
  restore.mutable_transfer_position()->set_shard(to_number(transfer.shard));
  restore.mutable_transfer_position()->set_index(to_number(transfer.log_index));
  check_pending_returns(pending, restore.transfer_id());
  const std::vector<Entry> returns = history::list_returns(database, transfer);
  const std::vector<Loss> losses = history::count_losses(transfer, returns);
  if (std::ranges::none_of(losses, &Loss::get_remaining_count)) {
    refuse_return("the goods of entry {} have been returned already", transfer.sequence);
  }
  if (request.as_of_sequence) {
    for (const std::vector<Entry>& entries :
         {returns, history::list_receipts(database, transfer, request.recipient, losses, 1)}) {
      if (!entries.empty() && entries.back().sequence > *request.as_of_sequence) {
        refuse_outdated_preview(entries.back().sequence);
      }
    }
  }
  const ReturnSource selected = request.as_of_sequence
                                    ? select_named_goods(database, request, is_stalled)
                                    : select_untouched_goods(inputs, request);
  const ReturnSource source =
      limit_source(database, selected, transfer, losses, request.has_contents);
  if (source.count < selected.count || (source.item ? request.amount : request.quantity)) {
    refuse_return("expected only `{}`, of at most {}", source.item ? "quantity" : "amount",
                  describe_source(source));
  }
  return {source, describe_source(source) + describe_remaining_goods(source, losses)};
}

}  // namespace

ReturnPreview preview_return(const ReturnInputs& inputs, const ReturnRequest& request) {
  if (request.transfer) return preview_transfer(inputs, *request.transfer, request.recipient);
  const bool is_stalled = inputs.is_history_stalled();
  Database database = inputs.open_history();
  // The state that a preview shows must not precede its as_of_sequence.
  const auto read_again = [&](const std::optional<history::ObjectState>& state) {
    if (!state) return state;
    if (auto present = inputs.find_object(ObjectId{state->object.id()})) return present;
    throw ApiError(ErrorStatus::not_found,
                   fmt::format("object {} does not exist, or is in a message", state->object.id()));
  };
  return preview_source(
      database,
      get_named_source({.from = read_again(request.from), .item = read_again(request.item)}),
      request.recipient, is_stalled);
}

void plan_return(const ReturnInputs& inputs, const ReturnRequest& request,
                 const std::vector<Operation>& pending, Operation& operation) {
  if (request.digest && (request.transfer || !request.item || !request.as_of_sequence))
    refuse_return("digest needs `item` and as_of_sequence, and excludes `transfer`");
  Restore& restore = *operation.action.mutable_staff()->mutable_restore();
  restore.set_recipient(to_number(request.recipient));
  const ReturnPlan plan = request.transfer ? plan_transfer_return(inputs, request, pending, restore)
                                           : plan_named_return(inputs, request, restore);
  if (ObjectId{plan.source.root.id()} == request.recipient) {
    refuse_return("the account holds the goods already");
  }
  operation.action.set_target(plan.source.root.id());
  set_restored_goods(plan.source, restore);
  operation.detail = history::format_json(plan.detail);
}

}  // namespace nimbara::console
