#include "authority/repair/goods_ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "authority/repair/duplicate_remover.h"
#include "protocol/game.pb.h"

namespace nimbara {
namespace {

// Returns whether a merge can have deleted `item`, which is in `message`.
bool is_mergeable(const proto::Object& item, const proto::Message& message) {
  return item.data().quantity() > 0 && item.data().balance() == 0 &&
         item.data().unique_key().empty() && item.data().key_claims().empty() &&
         std::ranges::count(message.items(), item.id(), &proto::Object::holder) == 0;
}

// As in a split, the money, the key and the state of its handlers stay with `source`.
proto::Object make_split_stack(const proto::Object& source, ObjectId id, std::int64_t quantity) {
  proto::Object stack = source;
  stack.set_id(to_number(id));
  stack.clear_holder();
  proto::ObjectData& data = *stack.mutable_data();
  data.set_quantity(quantity);
  data.clear_balance();
  data.clear_unique_key();
  data.clear_key_claims();
  if (proto::ServerState state; state.ParseFromString(data.server_state())) {
    state.clear_script();
    data.set_server_state(state.SerializeAsString());
  }
  return stack;
}

}  // namespace

void GoodsLedger::add_states(std::span<const proto::ShardState> states, Source source) {
  for (const proto::ShardState& state : states) {
    for (const proto::Object& object : state.objects()) add_object(object, source);
    for (const proto::Message& message : state.messages()) add_message(message, source);
  }
}

void GoodsLedger::add_entry(const proto::SealedGroup& group, Source source) {
  for (const proto::Object& object : group.objects()) add_object(object, source);
}

void GoodsLedger::add_entry(const proto::ForwardedMessage& forwarded, Source source) {
  add_message(forwarded.message(), source);
}

void GoodsLedger::add_object(const proto::Object& object, Source source) {
  add_money(object.data().balance(), source);
  Tally& tally = tallies_[object.id()];
  if (source == Source::repaired) {
    ++tally.repaired_copy_count;
  } else {
    tally.expected_copy_count += source == Source::surviving ? 1 : -1;
  }
  const std::int64_t quantity = object.data().quantity();
  if (quantity == 0) return;
  if (proto::PublicState state;
      tally.type_name.empty() && state.ParseFromString(object.data().public_state())) {
    tally.type_name = state.type_name();
  }
  tally.unit_surplus += source == Source::surviving ? -quantity : quantity;
  if (source == Source::lost_sending) sent_stacks_.try_emplace(object.id(), object);
}

// A locked root keeps the balance with which it was lent.
void GoodsLedger::add_message(const proto::Message& message, Source source) {
  Amount amount = message.amount();
  for (const proto::Object& root : message.loan().roots()) amount += root.data().balance();
  for (const proto::Object& root : message.loan().lent_roots()) amount -= root.data().balance();
  add_money(amount, source);
  for (const proto::Object& item : message.items()) add_object(item, source);
}

void GoodsLedger::add_money(Amount amount, Source source) {
  money_surplus_ += source == Source::surviving ? -amount : amount;
}

GoodsLedger::Amount GoodsLedger::get_unit_change(std::uint64_t id) const {
  const Tally& tally = tallies_.at(id);
  return tally.expected_copy_count == tally.repaired_copy_count ? tally.unit_surplus : 0;
}

// Only the growth of an equal stack counts, so a new item never displaces a recovered one.
void GoodsLedger::withhold_merged_units(std::span<proto::ShardState> states,
                                        std::vector<std::string>& repairs) {
  std::map<std::string, Amount> merged_counts;  // By public state.
  for (const auto& [id, stack] : sent_stacks_)
    merged_counts[stack.data().public_state()] += std::max<Amount>(get_unit_change(id), 0);
  for (proto::ShardState& state : states) {
    for (proto::Message& message : *state.mutable_messages()) {
      if (message.target() != 0 || message.sender() != 0) continue;
      for (int index = message.items_size() - 1; index >= 0; --index) {
        proto::Object& item = *message.mutable_items(index);
        const std::int64_t quantity = item.data().quantity();
        Amount& merged_count = merged_counts[item.data().public_state()];
        Amount& surplus = unit_surpluses_[tallies_.at(item.id()).type_name];
        const auto count =
            static_cast<std::int64_t>(std::min<Amount>({quantity, merged_count, surplus}));
        if (surplus <= 0 || count == 0 || !is_mergeable(item, message)) continue;
        repairs.push_back(fmt::format(
            "the recovery account does not get {} of the {} units of item {}, because lost records "
            "have added them to another stack",
            count, quantity, item.id()));
        merged_count -= count;
        surplus -= count;
        item.mutable_data()->set_quantity(quantity - count);
        if (count == quantity) message.mutable_items()->DeleteSubrange(index, 1);
      }
    }
  }
}

void GoodsLedger::recover_missing_goods(proto::ShardState& state, FormerRoots& former_roots,
                                        std::vector<std::string>& repairs) {
  while (money_surplus_ < 0) {
    const auto amount = static_cast<std::int64_t>(std::min<Amount>(-money_surplus_, INT64_MAX));
    add_undeliverable_message(state).set_amount(amount);
    money_surplus_ += amount;
    repairs.push_back(fmt::format(
        "a recovery account gets {} money that lost records have paid to unknown holders, or burnt",
        amount));
  }
  for (const auto& [id, stack] : sent_stacks_) {
    const std::string& type_name = tallies_.at(id).type_name;
    Amount& surplus = unit_surpluses_[type_name];
    const auto count = static_cast<std::int64_t>(
        std::clamp<Amount>(std::min(-surplus, -get_unit_change(id)), 0, INT64_MAX));
    if (count == 0) continue;
    proto::Message& message = add_undeliverable_message(state);
    *message.add_items() = make_split_stack(stack, allocate_log_id(state), count);
    const auto [first, end] = former_roots.equal_range(id);
    for (const auto& [source, root] : FormerRoots(first, end))
      former_roots.emplace(message.items(0).id(), root);
    surplus += count;
    repairs.push_back(
        fmt::format("a recovery account gets {} units of '{}' that lost records have moved from "
                    "item {} to unknown holders, or burnt",
                    count, type_name, id));
  }
}

void GoodsLedger::reconcile_goods(std::span<proto::ShardState> states, FormerRoots& former_roots,
                                  std::vector<std::string>& repairs) && {
  // A forced recovery of release 0.4.0 may have left duplicates, whose removal is no loss.
  if (std::ranges::any_of(tallies_,
                          [](const auto& entry) { return entry.second.expected_copy_count > 1; })) {
    repairs.emplace_back(
        "the totals of money and units are not checked, because the city had duplicates before");
    return;
  }
  add_states(states, Source::repaired);
  for (const auto& [id, tally] : tallies_) unit_surpluses_[tally.type_name] += tally.unit_surplus;
  withhold_merged_units(states, repairs);
  recover_missing_goods(states.front(), former_roots, repairs);
  const auto report_surplus = [&](Amount surplus, const std::string& goods) {
    if (surplus <= 0) return;
    repairs.push_back(
        fmt::format("the city has {} {} more than its surviving records account for; lost records "
                    "have minted that, or taken it from holders that still have it",
                    surplus, goods));
  };
  report_surplus(money_surplus_, "money");
  for (const auto& [type_name, surplus] : unit_surpluses_)
    report_surplus(surplus, fmt::format("units of '{}'", type_name));
}

}  // namespace nimbara
