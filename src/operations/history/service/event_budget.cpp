#include "operations/history/service/event_budget.h"

#include <fmt/format.h>

#include <utility>

namespace nimbara::history {
namespace {

// The columns of fixed size and the index entries, in this table too.
constexpr std::size_t entry_overhead_byte_count = 140;
constexpr std::size_t participant_byte_count = 48;
// The largest source loses this much before the sizes are compared again.
constexpr std::int64_t drop_step_byte_count = std::int64_t{256} << 10U;
// Bounds one transaction after a limit was lowered.
constexpr int max_drop_step_count = 1'024;

}  // namespace

EventBudget::EventBudget(Database& database)
    : database_(&database),
      charge_source_(database.prepare(
          "INSERT INTO event_sources (player, name, byte_count) VALUES (?, ?, ?) "
          "ON CONFLICT DO UPDATE SET byte_count = byte_count + excluded.byte_count "
          "RETURNING id, player, name, byte_count")),
      insert_cost_(database.prepare("INSERT INTO event_costs VALUES (?, ?, ?, ?)")) {
  Statement rows = database.prepare(
      "SELECT id, player, name, byte_count FROM event_sources WHERE byte_count > 0");
  while (rows.step()) resize_source(rows, rows.get_integer(3));
}

void EventBudget::resize_source(const Statement& row, std::int64_t growth_byte_count) {
  const std::int64_t source = row.get_integer(0);
  const std::int64_t byte_count = row.get_integer(3);
  std::string key = row.get_bytes(2);
  if (key.find('\n') == std::string::npos)
    key += fmt::format("\n{}", row.get_integer<std::uint64_t>(1));
  Group& group = groups_[key];
  groups_by_size_.erase({group.byte_count, key});
  group.sources.erase({byte_count - growth_byte_count, source});
  if (byte_count > 0) group.sources.emplace(byte_count, source);
  group.byte_count += growth_byte_count;
  total_byte_count_ += growth_byte_count;
  if (group.sources.empty()) {
    groups_.erase(key);
  } else {
    groups_by_size_.emplace(group.byte_count, std::move(key));
  }
}

void EventBudget::charge_entry(const Entry& entry, std::uint64_t sequence,
                               std::span<const ObjectId> participants) {
  const std::size_t byte_count =
      participants.size() * participant_byte_count + entry_overhead_byte_count + entry.name.size() +
      entry.arguments.size() + entry.payload.size() + entry.audience.size();
  std::vector<std::int64_t> ids;  // Signed, as SQLite stores them.
  ids.reserve(participants.size());
  for (const ObjectId id : participants) ids.push_back(static_cast<std::int64_t>(id));
  insert_cost_.run(charge_source(entry, byte_count), sequence, byte_count,
                   fmt::format("[{}]", fmt::join(ids, ",")));
}

void EventBudget::mark_event_dropped(const Entry& event, std::uint64_t min_sequence) {
  const std::int64_t source = charge_source(event, 0);
  database_->prepare("UPDATE event_sources SET dropped_until_us = ? WHERE id = ?")
      .run(event.time_us, source);
  if (marked_sources_.insert(source).second) add_dropped_range(source, min_sequence, min_sequence);
}

void EventBudget::extend_dropped_ranges(std::uint64_t sequence) {
  for (const std::int64_t source : marked_sources_) {
    database_
        ->prepare(
            "UPDATE dropped_ranges SET last_sequence = max(last_sequence, ?) WHERE source = ?")
        .run(sequence, source);
  }
}

void EventBudget::close_dropped_ranges(std::uint64_t sequence) {
  extend_dropped_ranges(sequence);
  marked_sources_.clear();
}

void EventBudget::add_dropped_range(std::int64_t source, std::uint64_t first_sequence,
                                    std::uint64_t last_sequence) {
  database_
      ->prepare(
          "INSERT INTO dropped_ranges VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET "
          "first_sequence = min(first_sequence, excluded.first_sequence), "
          "last_sequence = max(last_sequence, excluded.last_sequence)")
      .run(source, first_sequence, last_sequence);
}

std::int64_t EventBudget::charge_source(const Entry& entry, std::size_t byte_count) {
  const bool is_received = entry.is_actor_player && entry.causing_player != entry.actor.id;
  const std::string name =
      is_received ? fmt::format("{}\n{}", entry.name, to_number(entry.causing_player)) : entry.name;
  charge_source_.bind(is_received ? entry.actor.id : entry.causing_player, name, byte_count);
  std::int64_t source = 0;
  while (charge_source_.step()) {
    source = charge_source_.get_integer(0);
    resize_source(charge_source_, static_cast<std::int64_t>(byte_count));
  }
  return source;
}

void EventBudget::drop_excess(const Retention& retention) {
  // Selects a source and its excess bytes.
  Statement limited_source = database_->prepare(
      "SELECT id, byte_count - ?1 FROM event_sources "
      "WHERE byte_count > ?1 AND (player != 0 OR name = 'script_error')");
  for (int step = 0; step < max_drop_step_count; ++step) {
    std::int64_t source = 0;
    std::int64_t excess_byte_count = total_byte_count_ - retention.event_byte_count;
    if (limited_source.bind(retention.player_event_byte_count).step()) {
      source = limited_source.get_integer(0);
      excess_byte_count = limited_source.get_integer(1);
      limited_source.reset();
    } else if (excess_byte_count > 0) {
      source = groups_.at(groups_by_size_.rbegin()->second).sources.rbegin()->second;
    } else {
      return;
    }
    drop_events(source, std::min(excess_byte_count, drop_step_byte_count));
  }
}

void EventBudget::drop_events(std::int64_t source, std::int64_t byte_count) {
  Statement costs = database_->prepare(
      "SELECT sequence, byte_count, participants, time_us FROM event_costs "
      "JOIN entries USING (sequence) WHERE event_costs.source = ? ORDER BY sequence");
  Statement delete_participants = database_->prepare(
      "DELETE FROM participants WHERE sequence = ? AND object IN (SELECT value FROM json_each(?))");
  Statement delete_event = database_->prepare("DELETE FROM entries WHERE sequence = ?");
  std::int64_t freed_byte_count = 0;
  std::int64_t first_sequence = 0;
  std::int64_t sequence = 0;
  std::int64_t time_us = 0;
  for (costs.bind(source); freed_byte_count < byte_count && costs.step();) {
    sequence = costs.get_integer(0);
    if (first_sequence == 0) first_sequence = sequence;
    freed_byte_count += costs.get_integer(1);
    time_us = costs.get_integer(3);
    delete_participants.run(sequence, costs.get_bytes(2));
    delete_event.run(sequence);
  }
  costs.reset();
  if (first_sequence != 0) add_dropped_range(source, first_sequence, sequence);
  database_->prepare("DELETE FROM event_costs WHERE source = ? AND sequence <= ?")
      .run(source, sequence);
  Statement update = database_->prepare(
      "UPDATE event_sources SET byte_count = byte_count - ?, "
      "dropped_until_us = max(coalesce(dropped_until_us, 0), ?) WHERE id = ? "
      "RETURNING id, player, name, byte_count");
  for (update.bind(freed_byte_count, time_us, source); update.step();) {
    resize_source(update, -freed_byte_count);
  }
}

}  // namespace nimbara::history
