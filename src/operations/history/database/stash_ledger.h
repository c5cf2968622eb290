// What each player has put into a stash or trunk and taken out of it. Those have no owner, and the
// log does not say whose goods a withdrawal takes, so the ledger has only sums.
#pragma once

#include <set>

#include "operations/history/database/entry_rows.h"

namespace nimbara::history {

inline constexpr int max_stash_total_count = 20;

[[nodiscard]] bool is_stash_kind(std::uint32_t kind);

class StashLookup {
 public:
  explicit StashLookup(Database& database);
  // Returns whether a player has stored or taken goods at `root`.
  [[nodiscard]] bool has_totals(ObjectId root);

 private:
  Statement statement_;
};

// Its state is the tables `stash_totals` and `stash_withdrawals`, which change in the caller's
// transaction.
class StashLedger {
 public:
  explicit StashLedger(Database& database);

  // Call it for each entry in order.
  void apply_entry(const Entry& entry, std::uint64_t sequence);

 private:
  enum class Direction : std::uint8_t { stored, taken, returned };

  struct TotalKey {
    ObjectId stash{};
    bool is_cash = false;
    std::string_view item_name;
    ObjectId player{};
  };

  // A staff return is no withdrawal of its recipient. It cancels the deposit of those who have
  // brought the goods to the stash; the recipient has received the rest from staff.
  void apply_return(const Entry& entry, std::uint64_t sequence, bool is_from_stash);
  // Lowers the stored count by at most the net deposit, and returns the difference.
  [[nodiscard]] std::int64_t reduce_deposit(const TotalKey& key, std::int64_t max_count);
  // Both do nothing unless the player has an account.
  void add_goods(const Entry& entry, std::uint64_t sequence, ObjectId stash, ObjectId player,
                 Direction direction);
  void add_count(const TotalKey& key, std::uint64_t sequence, Direction direction,
                 std::int64_t count);

  Database* database_;
  StashLookup stashes_;
  Statement add_total_;
  Statement insert_withdrawal_;
};

// Returns the sum of the players' positive net deposits of the items named `item_name`, or without
// one of cash.
[[nodiscard]] std::int64_t sum_net_deposits(Database& database, ObjectId stash,
                                            const std::optional<std::string>& item_name,
                                            const std::set<ObjectId>& excluded_players);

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
