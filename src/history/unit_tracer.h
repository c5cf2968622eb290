// Follows the units of a transfer through later moves, splits and merges.
//
// Units have no ids, so each stack counts as a queue: units join at its back, and leave from its
// front. A withdrawal from a stash takes those of the entry's depositors, and a staff return those
// of its transfer. Every trace uses that one order.
#pragma once

#include <map>
#include <set>

#include "history/debt_ledger.h"
#include "history/entry.h"
#include "history/sqlite.h"
#include "history/unit_ranges.h"

namespace nimbara::history {

inline constexpr std::size_t max_traced_entry_count = 100'000;
// Of the stacks in stashes, whose entries before the transfer determine the order of the deposits.
inline constexpr std::size_t max_replayed_entry_count = 1'000'000;
inline constexpr int max_trace_depth = 200;

using Stacks = std::map<ObjectId, Ranges>;

// Whether `entry` takes deposits from a stash or trunk.
[[nodiscard]] bool is_withdrawal(const Entry& entry);
// False if the item of `entry` may be indivisible.
[[nodiscard]] bool is_stack_transfer(const Entry& entry);

// Returns the units of `transfer` that `owner` has lost: its deposit if the entry has depositors,
// and otherwise all.
[[nodiscard]] UnitRange get_lost_units(const Entry& transfer, ObjectId owner);

struct TraceOptions {
  std::uint64_t end_sequence = max_index;  // Exclusive.
  int depth = 0;
  DebtLedger::Counts* recovered_counts = nullptr;  // Gets the units whose loss each entry ends.
  // Limits the trace to the units that are in this entry's receiving stack after both transfers.
  const Entry* sharing_transfer = nullptr;
  // Traces these contents of the transfer's item instead of that item.
  const Stacks* contents = nullptr;
};

// Reads one snapshot of the database. Methods throw std::invalid_argument past a limit.
class UnitTracer {
 public:
  struct StackState {
    std::int64_t unit_count = 0;  // 0 if the history lacks it.
    Entry last_entry;             // The latest that has the stack's name and fields.
  };
  // The units of `removed` become those of `added`, in order. A mint or a burn lacks one of them.
  struct Movement {
    Ranges removed;  // Indexes in the entry's item, before the entry.
    Ranges added;    // Indexes in its receiving stack, afterwards.
  };

  explicit UnitTracer(const std::filesystem::path& database_file);
  // Reads in the caller's transaction.
  explicit UnitTracer(Database& database) : database_(database) {}

  [[nodiscard]] Database& get_database() { return database_; }
  [[nodiscard]] std::optional<Entry> find_entry(std::uint64_t sequence);
  // Reads an existing entry, which counts towards max_traced_entry_count.
  [[nodiscard]] Entry read_traced_entry(std::uint64_t sequence, int depth = 0);
  // Returns whether a gap may hide a move of the goods of `transfer`, or their return.
  [[nodiscard]] bool has_gap_after(const Entry& transfer);
  // Returns the deliveries of the staff returns of `transfer`.
  [[nodiscard]] std::vector<Entry> list_returns(const Entry& transfer, ObjectId owner);
  // Returns the units, or the cash, that staff returns of `transfer` have delivered.
  [[nodiscard]] std::int64_t count_returned_goods(const Entry& transfer, ObjectId owner);
  // Returns the lost units in each stack. It omits those that were destroyed, that have reached
  // `owner` again, or that staff have returned to an earlier owner.
  [[nodiscard]] Stacks trace_units(const Entry& transfer, ObjectId owner,
                                   const TraceOptions& options = {});
  // Both describe the time before the entry `end_sequence`. The direct holder is 0 if unknown.
  [[nodiscard]] StackState find_stack_state(ObjectId stack, std::uint64_t end_sequence);
  [[nodiscard]] ObjectId find_holder(ObjectId item, std::uint64_t end_sequence);
  // Returns the last entry of `stack` before `sequence`, or 0. With `includes_bags`, it may also be
  // the transfer of a bag that contains the stack.
  [[nodiscard]] std::uint64_t find_previous_sequence(ObjectId stack, std::uint64_t sequence,
                                                     bool includes_bags);
  // `entry` has an item.
  [[nodiscard]] Movement describe_movement(const Entry& entry, int depth);
  // Returns a mark of `entry` with the present sequence of its transfer, which a restore may raise.
  [[nodiscard]] std::optional<ReturnMark> resolve_mark(std::optional<ReturnMark> mark,
                                                       const Entry& entry);
  // Returns whose deposits `entry` takes. It is the next entry, and has a ReturnMark.
  [[nodiscard]] std::vector<Deposit> find_returned_deposits(Entry entry);

 private:
  using Deposits = std::vector<std::pair<ObjectId, Ranges>>;  // In the order of DepositLedger.
  struct StackDeposits {
    std::uint64_t sequence = 0;  // The entries up to it are applied.
    Deposits units_by_depositor;
  };
  struct Removal {
    Ranges units;  // In the order in which they arrive, which may not ascend.
    // Units that a return took in exchange for the `counterparts`, which are its transfer's.
    Ranges substitutes;
    Stacks counterparts;
  };

  // Whether `entry` hands its item to a player from whom a return of `transfer` must not take it.
  [[nodiscard]] bool ends_loss(const Entry& entry, const Entry& transfer, ObjectId owner);
  // Returns the units that `entry` takes from its stack.
  [[nodiscard]] Removal select_removed_units(const Entry& entry, int depth);
  // Returns the units of each depositor in `stack` before the entry `end_sequence`, which must not
  // decrease between calls for one stack.
  [[nodiscard]] const Deposits& replay_deposits(ObjectId stack, std::uint64_t end_sequence,
                                                int depth);
  // Applies the next entry of `stack` to its deposits.
  void replay_entry(ObjectId stack, const Entry& entry, int depth);
  [[nodiscard]] const std::set<std::uint64_t>& get_container_transfers(ObjectId stack);
  // Returns the next entry after `sequence` that changes or carries `stack`, or 0.
  [[nodiscard]] std::uint64_t find_next_sequence(ObjectId stack, std::uint64_t sequence);

  std::optional<Database> owned_database_;
  Database& database_;
  Statement select_entry_ = database_.prepare("SELECT * FROM entries WHERE sequence = ?");
  Statement select_next_sequence_ = database_.prepare(
      "SELECT sequence FROM participants JOIN entries USING (sequence) "
      "WHERE object = ?1 AND sequence > ?2 AND (item = ?1 OR item IS NOT NULL AND "
      "?1 NOT IN (source, destination)) ORDER BY sequence LIMIT 1");
  Statement select_previous_sequence_ = database_.prepare(
      "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "sequence < ?2 AND (item = ?1 OR name = 'transfer.units' OR ?3 AND item IS NOT NULL AND "
      "?1 NOT IN (source, destination)) ORDER BY sequence DESC LIMIT 1");
  Statement select_holder_ = database_.prepare(
      "SELECT destination FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "sequence < ?2 AND item = ?1 AND name NOT IN ('transfer.units', 'transfer.mint') "
      "ORDER BY sequence DESC LIMIT 1");
  std::map<std::uint64_t, Removal> removals_;  // By sequence.
  std::map<ObjectId, StackDeposits> deposits_;
  std::map<std::uint64_t, Deposits> restacked_deposits_;  // By the sequence of a split or merge.
  std::map<ObjectId, std::set<std::uint64_t>> container_transfers_;  // By content.
  std::map<std::string, std::uint64_t> marked_sequences_;            // By entry id.
  std::size_t read_entry_count_ = 0;
  std::size_t replayed_entry_count_ = 0;
};

}  // namespace nimbara::history
