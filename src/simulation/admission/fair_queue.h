// Divides a node's CPU time among the players whose actions wait for it (journal/admission.md).
#pragma once

#include <optional>
#include <set>

#include "core/containers.h"
#include "core/ids.h"
#include "core/time.h"

namespace nimbara::simulation {

// Weighted fair queueing, with one entry per player. A turn is one run of one action. The player
// with the lowest virtual finish time goes first, so one that needs less than an equal share waits
// only for the current run. A quarter of the time goes to the oldest entry instead, so neither a
// costly action nor a wrong estimate waits for more than a few rounds.
class FairQueue {
 public:
  // Renews the time budget. The steps between the polls save a backlog in parts.
  void start_poll() { spent_time_ = {}; }
  // Until the next start_poll, every action is queued.
  void spend_budget() { spent_time_ = time_budget; }
  [[nodiscard]] bool is_budget_spent() const { return spent_time_ >= time_budget; }
  [[nodiscard]] bool is_empty() const { return by_ticket_.empty(); }
  [[nodiscard]] bool has_player(ObjectId player) const;

  // Queues the next run of the player's first action. `type_hash` selects its cost estimate.
  void add_player(ObjectId player, std::size_t type_hash);
  // Returns the player whose turn it is, unless the budget is spent.
  [[nodiscard]] std::optional<ObjectId> take_next_player();
  // Call it after each run of an action, with or without a turn. `duration` counts against the
  // budget, and `cost` against the player.
  void record_run(ObjectId player, std::size_t type_hash, Duration duration, Duration cost,
                  bool has_result);
  // The player's next action inherits the position of the one that was shed.
  void record_shed_action(ObjectId player);
  // For other work that the player has caused. Does nothing unless it has acted on this node.
  void charge_player(ObjectId player, Duration duration);
  void remove_player(ObjectId player);
  // Returns the position of the player's latest result among all results, or 0.
  [[nodiscard]] std::uint64_t get_result_number(ObjectId player) const;

 private:
  static constexpr Duration time_budget = 25ms;

  struct Entry {
    Duration finish_time{};  // Virtual, and estimated.
    std::uint64_t ticket = 0;
    ObjectId player{};
    auto operator<=>(const Entry&) const = default;
  };

  struct Account {
    Duration finish_time{};  // Virtual: the end of all work that is charged to the player.
    std::uint64_t result_number = 0;
    std::size_t result_type_hash = 0;  // Of the latest action with a result, as is the cost.
    Duration result_cost{};

    // These describe the player's first action.
    std::uint64_t ticket = 0;  // 0 until it is queued or runs.
    Duration start_time{};     // Virtual.
    bool was_idle = false;     // The player had no debt at `start_time`.
    std::size_t type_hash = 0;
    Duration cost{};  // Of its runs so far.
    Duration estimated_cost{};
    std::optional<Entry> entry;  // While it is queued.
  };

  struct Turn {
    ObjectId player{};
    bool is_by_ticket = false;
  };

  Account& start_action(ObjectId player);
  [[nodiscard]] Duration estimate_cost(const Account& account) const;
  void insert_entry(ObjectId player, Account& account);
  void erase_entry(Account& account);

  HashMap<ObjectId, Account> accounts_;
  std::set<Entry> by_finish_time_;
  std::set<std::pair<std::uint64_t, ObjectId>> by_ticket_;  // The same entries.
  HashMap<std::size_t, Duration> type_costs_;               // Of the latest action of each type.
  Duration virtual_time_{};
  Duration ticket_credit_{};  // While it is positive, the oldest ticket has the next turn.
  Turn turn_;
  std::uint64_t ticket_count_ = 0;
  std::uint64_t result_count_ = 0;
  Duration spent_time_{};  // Since start_poll.
};

}  // namespace nimbara::simulation
