// Follows the units of a transfer through later moves, splits and merges.
//
// Units have no ids, so each stack counts as a queue: units join at its back, and leave from its
// front. A withdrawal from a stash takes those of the entry's depositors, and a staff return those
// of its transfer. Every trace uses that one order.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "history/debt_ledger.h"
#include "history/entry.h"
#include "history/sqlite.h"

namespace nimbara::history {

inline constexpr std::size_t max_traced_entry_count = 100'000;
// Of the stacks in stashes, whose entries before the transfer determine the order of the deposits.
inline constexpr std::size_t max_replayed_entry_count = 1'000'000;
inline constexpr int max_trace_depth = 200;

// Indexes of units in a stack or in a transfer.
struct UnitRange {
  std::int64_t begin = 0;
  std::int64_t end = 0;
};

// Returns the units of `transfer` that `owner` has lost: its deposit if the entry has depositors,
// and otherwise all.
[[nodiscard]] UnitRange get_lost_units(const Entry& transfer, ObjectId owner);

// What the receiver of a transfer has since passed to the owner, other than by a return.
struct Repayments {
  std::int64_t passed_count = 0;  // All cash, or all units of the same name.
  // Without trades, units with other fields, and what a DebtLedger assigns to other transfers.
  std::int64_t repaid_count = 0;
};

// Reads one snapshot of the database. Methods throw std::invalid_argument past a limit.
class UnitTracer {
 public:
  explicit UnitTracer(const std::filesystem::path& database_file);
  // Reads in the caller's transaction.
  explicit UnitTracer(Database& database) : database_(database) {}

  [[nodiscard]] std::optional<Entry> find_entry(std::uint64_t sequence);
  // Returns whether a gap may hide a move of the goods of `transfer`, or their return.
  [[nodiscard]] bool has_gap_after(const Entry& transfer);
  // Returns the units, or the cash, that staff returns of `transfer` have delivered.
  [[nodiscard]] std::int64_t count_returned_goods(const Entry& transfer, ObjectId owner);
  // Returns the number of lost units in each stack. It omits those that were destroyed, that have
  // reached `owner` again, or that staff have returned to an earlier owner.
  [[nodiscard]] std::map<ObjectId, std::int64_t> locate_units(const Entry& transfer,
                                                              ObjectId owner);
  // `has_equal_units` tells whether a stack with the transfer's item name has the same fields.
  [[nodiscard]] Repayments count_repaid_goods(const Entry& transfer, ObjectId owner,
                                              const std::function<bool(ObjectId)>& has_equal_units);
  // Returns whether `bag` or its present `contents` have received goods from outside since
  // `transfer`.
  [[nodiscard]] bool has_later_contents(const Entry& transfer, ObjectId bag,
                                        const std::set<ObjectId>& contents);
  // Returns whose deposits `entry` takes. It is the next entry, and has a ReturnMark.
  [[nodiscard]] std::vector<Deposit> find_returned_deposits(Entry entry);

 private:
  using Ranges = std::vector<UnitRange>;  // Disjoint and ascending.
  using Stacks = std::map<ObjectId, Ranges>;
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

  // Returns where the units are before the entry `end_sequence`. `recovered_counts` gets the number
  // of units whose loss each entry ends.
  [[nodiscard]] Stacks trace_units(const Entry& transfer, ObjectId owner,
                                   std::uint64_t end_sequence, int depth,
                                   DebtLedger::Counts* recovered_counts = nullptr);
  // Returns the later entries, or the latest earlier ones, that pass goods like those of `transfer`
  // between its receiver and `owner`, or that return such goods to or from `owner`. They ascend.
  [[nodiscard]] std::vector<Entry> list_mutual_transfers(const Entry& transfer, ObjectId owner,
                                                         bool is_later);
  // Returns, by the sequence of an entry, how many units of each loss in `entries` it recovers.
  [[nodiscard]] std::map<std::uint64_t, DebtLedger::Counts> trace_recoveries(
      const std::vector<Entry>& entries, ObjectId owner, ObjectId receiver);
  // Whether `entry` hands its item to a player from whom a return of `transfer` must not take it.
  [[nodiscard]] bool ends_loss(const Entry& entry, const Entry& transfer, ObjectId owner);
  // Returns the entry's mark with the present sequence of its transfer, which a restore may raise.
  [[nodiscard]] std::optional<ReturnMark> resolve_return_mark(const Entry& entry);
  // Returns the units that `entry` takes from its stack.
  [[nodiscard]] Removal select_removed_units(const Entry& entry, int depth);
  // Returns the units of each depositor in `stack` before the entry `end_sequence`, which must not
  // decrease between calls for one stack.
  [[nodiscard]] const Deposits& replay_deposits(ObjectId stack, std::uint64_t end_sequence,
                                                int depth);
  // Applies the next entry of `stack` to its deposits.
  void replay_entry(ObjectId stack, const Entry& entry, int depth);
  // Returns whether the action of `entry` also moved other goods in the opposite direction.
  [[nodiscard]] bool is_trade(const Entry& entry);
  // Returns the next entry after `sequence` that changes or carries `stack`, or 0.
  [[nodiscard]] std::uint64_t find_next_sequence(ObjectId stack, std::uint64_t sequence);
  [[nodiscard]] Entry read_traced_entry(std::uint64_t sequence, int depth);

  std::optional<Database> owned_database_;
  Database& database_;
  Statement select_entry_ = database_.prepare("SELECT * FROM entries WHERE sequence = ?");
  Statement select_next_sequence_ = database_.prepare(
      "SELECT sequence FROM participants JOIN entries USING (sequence) "
      "WHERE object = ?1 AND sequence > ?2 AND (item = ?1 OR item IS NOT NULL AND "
      "?1 NOT IN (source, destination)) ORDER BY sequence LIMIT 1");
  std::map<std::uint64_t, Removal> removals_;  // By sequence.
  std::map<ObjectId, StackDeposits> deposits_;
  std::map<std::uint64_t, Deposits> restacked_deposits_;  // By the sequence of a split or merge.
  std::map<ObjectId, std::set<std::uint64_t>> container_transfers_;  // By content.
  std::map<std::string, std::uint64_t> marked_sequences_;            // By entry id.
  std::size_t read_entry_count_ = 0;
  std::size_t replayed_entry_count_ = 0;
};

}  // namespace nimbara::history
