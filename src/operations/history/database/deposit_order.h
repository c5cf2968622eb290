// Who has deposited each unit of the stacks in stashes and trunks. Units have no ids, so this is
// the convention of unit_tracer.h: a player withdraws its own deposits first, and then the oldest
// units.
#pragma once

#include <map>

#include "operations/history/database/stash_ledger.h"
#include "operations/history/database/unit_ranges.h"

namespace nimbara::history {

// The units that precede this many entries of a stack have no known depositor.
inline constexpr int max_replayed_deposit_entry_count = 10'000;

class DepositOrder {
 public:
  explicit DepositOrder(Database& database);

  // Returns the units that leave first in `removal`, as indexes in its source stack. The result is
  // empty outside a stash. The calls for one stack must ascend by sequence.
  [[nodiscard]] Ranges find_own_units(const Entry& removal);

 private:
  struct Deposit {
    ObjectId depositor{};  // 0 if it is unknown.
    std::int64_t unit_count = 0;
  };
  struct Stack {
    [[nodiscard]] Ranges list_units(ObjectId depositor) const;
    void append_deposit(std::int64_t offset, Deposit deposit);
    void remove_units(ObjectId depositor, std::int64_t count);

    // Oldest first. The first one has max_index units until an entry shows the stack's size.
    std::vector<Deposit> deposits{{ObjectId{}, max_index}};
    std::uint64_t last_sequence = 0;
  };

  [[nodiscard]] const Stack& replay_entries(ObjectId id, std::uint64_t end_sequence);
  void apply_entry(const Entry& entry, ObjectId id, Stack& stack);
  [[nodiscard]] ObjectId find_depositor(const Entry& addition);
  [[nodiscard]] ObjectId find_withdrawer(const Entry& removal);

  Database* database_;
  KeyLookup keys_;
  StashLookup stashes_;
  Statement select_entries_;
  Statement select_last_sender_;
  std::map<ObjectId, Stack> stacks_;
};

}  // namespace nimbara::history
