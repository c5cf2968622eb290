// What each player has put into a stash or trunk and taken out of it. Those have no owner, and the
// log does not say whose goods a withdrawal takes, so the ledger has only sums.
#pragma once

#include <set>

#include "operations/history/database/entry_rows.h"

namespace nimbara::history {

inline constexpr int max_stash_total_count = 20;

[[nodiscard]] bool is_stash_kind(std::uint32_t kind);

// Its state is the tables `stash_totals` and `stash_withdrawals`, which change in the caller's
// transaction.
class StashLedger {
 public:
  explicit StashLedger(Database& database);

  // Call it for each entry in order.
  void apply_entry(const Entry& entry, std::uint64_t sequence);

 private:
  enum class Direction : std::uint8_t { stored, taken, returned };

  [[nodiscard]] bool has_totals(ObjectId root);
  // Does nothing unless `player` has an account.
  void add_goods(const Entry& entry, std::uint64_t sequence, ObjectId stash, ObjectId player,
                 Direction direction);

  Database* database_;
  Statement select_stash_;
  Statement add_total_;
  Statement insert_withdrawal_;
};

// Returns the totals of `players` and of the stash's latest max_stash_total_count users, for the
// items named `item_name`, or without one for cash.
[[nodiscard]] std::vector<StashTotal> read_stash_totals(Database& database, ObjectId stash,
                                                        const std::optional<std::string>& item_name,
                                                        std::pair<ObjectId, ObjectId> players);

// Whether a player other than `player` has stored or taken any goods at `stash`.
[[nodiscard]] bool is_shared_stash(Database& database, ObjectId stash, ObjectId player);

// Adds to `sequences` the withdrawals from each stash after the first deposit of `query.object`
// there, and keeps its highest `query.limit` elements.
void add_stash_withdrawals(Database& database, const ObjectQuery& query,
                           std::set<std::uint64_t>& sequences);

}  // namespace nimbara::history
