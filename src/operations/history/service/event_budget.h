// Bounds the bytes of everything that the history stores besides transfers and movement.
#pragma once

#include <map>
#include <set>
#include <span>

#include "operations/history/database/entry.h"
#include "operations/history/database/sqlite.h"
#include "operations/history/service/configuration.h"

namespace nimbara::history {

// A source is an entry name together with the player that caused it, if any. A source past a limit
// loses its own oldest events, so it can't evict those of another player or name. Changes belong to
// the caller's transaction.
//
// What a player receives from another is a source of the recipient, whose name is followed by a
// newline and the other's id. A group has the sources of one name and causing player. Past the
// total limit, the largest source of the largest group loses events, so that a flood of many
// recipients evicts only its own.
class EventBudget {
 public:
  explicit EventBudget(Database& database);

  // Charges an event and its rows of `participants`. `entry` is no transfer.
  void charge_entry(const Entry& entry, std::uint64_t sequence,
                    std::span<const ObjectId> participants);
  // For an event whose sequence is unknown: at least `min_sequence`, and below the next entry's.
  void mark_event_dropped(const Entry& event, std::uint64_t min_sequence);
  // The events that were marked since the last close may have any sequence up to `sequence`.
  void extend_dropped_ranges(std::uint64_t sequence);
  void close_dropped_ranges(std::uint64_t sequence);
  void drop_excess(const Retention& retention);

 private:
  struct Group {
    std::int64_t byte_count = 0;
    std::set<std::pair<std::int64_t, std::int64_t>>
        sources;  // The size and id of each, unless empty.
  };

  // Records that a source has grown by `growth_byte_count`. `row` has its new values.
  void resize_source(const Statement& row, std::int64_t growth_byte_count);
  // Returns the id of the entry's source.
  [[nodiscard]] std::int64_t charge_source(const Entry& entry, std::size_t byte_count);
  void add_dropped_range(std::int64_t source, std::uint64_t first_sequence,
                         std::uint64_t last_sequence);
  // Drops the source's oldest events until `byte_count` is freed.
  void drop_events(std::int64_t source, std::int64_t byte_count);

  Database* database_;
  Statement charge_source_;
  Statement insert_cost_;
  std::set<std::int64_t> marked_sources_;  // Since the last close_dropped_ranges.
  std::int64_t total_byte_count_ = 0;
  std::map<std::string, Group> groups_;  // By the name, a newline and the player's id.
  std::set<std::pair<std::int64_t, std::string>> groups_by_size_;
};

}  // namespace nimbara::history
