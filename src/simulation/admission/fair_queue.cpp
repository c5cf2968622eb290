#include "simulation/admission/fair_queue.h"

#include <algorithm>
#include <utility>

#include "core/check.h"

namespace nimbara::simulation {
namespace {

constexpr std::size_t max_type_count = 4'096;  // Clients choose the names.
constexpr int fair_time_per_ticket_time = 3;

}  // namespace

bool FairQueue::has_player(ObjectId player) const {
  const auto account = accounts_.find(player);
  return account != accounts_.end() && account->second.entry;
}

void FairQueue::add_player(ObjectId player, std::size_t type_hash) {
  if (is_empty() && turn_.player == ObjectId{}) ticket_credit_ = {};
  Account& account = start_action(player);
  NIMBARA_CHECK(!account.entry, "player {} is queued twice", to_number(player));
  account.type_hash = type_hash;
  insert_entry(player, account);
}

std::optional<ObjectId> FairQueue::take_next_player() {
  turn_ = {};
  while (!is_empty() && !is_budget_spent()) {
    const bool is_by_ticket = ticket_credit_ > Duration{};
    const ObjectId player =
        is_by_ticket ? by_ticket_.begin()->second : by_finish_time_.begin()->player;
    Account& account = accounts_.at(player);
    erase_entry(account);
    // The first run of a type has shown its cost since the entry was queued.
    if (!is_by_ticket && estimate_cost(account) > 2 * account.estimated_cost) {
      insert_entry(player, account);
      continue;
    }
    turn_ = {player, is_by_ticket};
    return player;
  }
  return std::nullopt;
}

void FairQueue::record_run(ObjectId player, std::size_t type_hash, Duration duration, Duration cost,
                           bool has_result) {
  spent_time_ += duration;
  Account& account = start_action(player);
  erase_entry(account);
  const bool has_turn = player == turn_.player;
  if (has_turn)
    ticket_credit_ += turn_.is_by_ticket ? -fair_time_per_ticket_time * duration : duration;
  // A run ahead of its finish time must not cancel the debts of the queued players.
  if (has_turn ? !turn_.is_by_ticket : is_empty())
    virtual_time_ = std::max(virtual_time_, account.start_time);
  account.finish_time += cost;
  account.cost += cost;
  if (type_costs_.size() == max_type_count) type_costs_ = {};
  Duration& type_cost = type_costs_[type_hash];
  type_cost = has_result ? account.cost : std::max(type_cost, account.cost);
  if (!has_result) return;
  account.result_number = ++result_count_;
  account.result_type_hash = type_hash;
  account.result_cost = std::exchange(account.cost, {});
  account.ticket = 0;
}

void FairQueue::record_shed_action(ObjectId player) {
  Account& account = start_action(player);
  erase_entry(account);
  if (std::exchange(account.cost, {}) != Duration{}) account.ticket = 0;
}

void FairQueue::charge_player(ObjectId player, Duration duration) {
  const auto entry = accounts_.find(player);
  if (entry == accounts_.end()) return;
  Account& account = entry->second;
  if (account.ticket == 0) account.finish_time = std::max(account.finish_time, virtual_time_);
  account.finish_time += duration;
}

void FairQueue::remove_player(ObjectId player) {
  const auto account = accounts_.find(player);
  if (account == accounts_.end()) return;
  erase_entry(account->second);
  accounts_.erase(account);
}

std::uint64_t FairQueue::get_result_number(ObjectId player) const {
  const auto account = accounts_.find(player);
  return account == accounts_.end() ? 0 : account->second.result_number;
}

FairQueue::Account& FairQueue::start_action(ObjectId player) {
  Account& account = accounts_[player];
  if (account.ticket != 0) return account;
  account.ticket = ++ticket_count_;
  account.was_idle = account.finish_time <= virtual_time_;
  account.start_time = account.finish_time = std::max(account.finish_time, virtual_time_);
  return account;
}

// Arguments may decide the cost, so the player's own latest action is the better sample.
Duration FairQueue::estimate_cost(const Account& account) const {
  if (account.result_number != 0 && account.result_type_hash == account.type_hash)
    return std::max(account.cost, account.result_cost);
  const auto type_cost = type_costs_.find(account.type_hash);
  return std::max(account.cost, type_cost == type_costs_.end() ? Duration{} : type_cost->second);
}

// Among actions of equal cost, a rerun goes first, because it holds objects and answers. Then comes
// the action of a player without debt, which would otherwise wait for a whole round.
void FairQueue::insert_entry(ObjectId player, Account& account) {
  account.estimated_cost = estimate_cost(account);
  const int divisor = account.cost != Duration{} ? 4 : account.was_idle ? 2 : 1;
  account.entry = {account.start_time + account.estimated_cost / divisor, account.ticket, player};
  by_finish_time_.insert(*account.entry);
  by_ticket_.emplace(account.ticket, player);
}

void FairQueue::erase_entry(Account& account) {
  const std::optional<Entry> entry = std::exchange(account.entry, {});
  if (!entry) return;
  by_finish_time_.erase(*entry);
  by_ticket_.erase({entry->ticket, entry->player});
}

}  // namespace nimbara::simulation
