// Follows a player's action to the handlers that it causes: through messages, the on_create of new
// roots, and timers.
#pragma once

#include <vector>

#include "authority/apply/authority.h"
#include "operations/history/database/sqlite.h"

namespace nimbara::history {

// What one operation does to one timer.
struct TimerChange {
  enum class Type : std::uint8_t { removed, one_shot, repeating };

  const proto::Transaction* transaction = nullptr;
  ObjectId root{};
  std::string name;  // The handler's name, a newline and the key.
  Type type{};
  bool was_set = false;
  bool has_arguments = false;
};

// `store` is the state before `operation`.
void append_timer_changes(const proto::Transaction& transaction, const proto::Operation& operation,
                          const ObjectStore& store, std::vector<TimerChange>& changes);

// The pending causes are in the table `causes`. Changes belong to the caller's transaction.
class CauseTracker {
 public:
  explicit CauseTracker(Database& database);

  // Returns Entry::causing_player, and passes it on. `actor` is the transaction's actor if that is
  // a player, and otherwise 0. `timers` are its changes, in order.
  [[nodiscard]] ObjectId track_transaction(const proto::Transaction& transaction, ObjectId actor,
                                           std::span<const TimerChange> timers);
  // No transaction ends the cause of a creation, or of an undeliverable message.
  void drop_old_causes();

 private:
  // Returns 0 without such a row.
  [[nodiscard]] ObjectId find_cause(std::uint64_t id, std::string_view timer);
  [[nodiscard]] ObjectId take_cause(const proto::Transaction& transaction, ObjectId actor,
                                    std::span<const TimerChange> timers);

  Statement select_;
  Statement replace_;
  Statement delete_;
  Statement delete_root_;
  Statement delete_old_;
};

}  // namespace nimbara::history
