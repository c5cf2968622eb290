// Bounds the bytes of everything that the history stores besides transfers and movement.
#pragma once

#include <span>

#include "history/configuration.h"
#include "history/entry.h"
#include "history/sqlite.h"

namespace nimbara::history {

// A source is an entry name together with the player that caused it, if any. A source past a limit
// loses its own oldest events, so it can't evict those of another player or name. Changes belong to
// the caller's transaction.
//
// What a player receives from another is a source of the recipient, whose name is followed by a
// newline and the other's id.
class EventBudget {
 public:
  explicit EventBudget(Database& database);

  // Charges an event and its rows of `participants`. Of a transfer, only the given rows are
  // charged, and only they are ever dropped.
  void charge_entry(const Entry& entry, std::uint64_t sequence,
                    std::span<const ObjectId> participants);
  void mark_event_dropped(const Entry& event);
  void drop_excess(const Retention& retention);

 private:
  // Returns the id of the entry's source.
  [[nodiscard]] std::int64_t charge_source(const Entry& entry, std::size_t byte_count);
  // Drops the source's oldest events until `byte_count` is freed.
  void drop_events(std::int64_t source, std::int64_t byte_count);

  Database* database_;
  Statement charge_source_;
  Statement insert_cost_;
  std::int64_t total_byte_count_;
};

}  // namespace nimbara::history
