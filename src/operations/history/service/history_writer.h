// Writes the history database, in transactions that end with the shards' cursors.
#pragma once

#include <map>

#include "operations/history/database/queries.h"
#include "operations/history/database/sqlite.h"
#include "operations/history/database/stash_ledger.h"
#include "operations/history/service/cause_tracker.h"
#include "operations/history/service/configuration.h"
#include "operations/history/service/event_budget.h"
#include "operations/history/service/history_eraser.h"

namespace nimbara::history {

class CityState;

struct ShardCursor {
  std::uint64_t log_id = 0;
  LogIndex log_index{};  // Entries, keys and gaps are written up to it.
  std::int64_t time_us = 0;
  LogIndex movement_index{};  // Movement is written up to it.
};

// Why another history of the same logs may give the next entries other sequences.
enum class JumpCause : std::uint8_t { gap, shard_order, forced_recovery };

// What is added becomes visible and durable at the next commit, and is dropped without one.
class HistoryWriter {
 public:
  explicit HistoryWriter(const std::filesystem::path& database_file);

  [[nodiscard]] std::map<ShardId, ShardCursor> read_cursors();
  [[nodiscard]] std::int64_t read_latest_entry_time_us();
  void add_entry(const Entry& entry);
  // Notes that the history lacks `event`, as if prune_events had dropped it.
  void add_dropped_event(const Entry& event);
  // Ignores an object whose key is known. Raises `time_us` above that of the key's earlier owners.
  void add_key(ObjectId object, const std::string& key, std::int64_t time_us);
  // Its changes belong to the open transaction.
  [[nodiscard]] CauseTracker& open_causes();
  void add_gap(const Gap& gap);
  void extend_last_gap(ShardId shard, std::int64_t min_end_us);
  [[nodiscard]] std::vector<KnownNode> read_nodes() { return read_known_nodes(database_); }
  void replace_nodes(const std::vector<KnownNode>& nodes);
  // `tracks` is a serialized proto::MovementWindow.
  void add_movement(const Cell& cell, std::int64_t start_us, std::string_view tracks);
  // Both drop the oldest rows that are beyond `retention`.
  void prune_movement(const Retention& retention, std::int64_t now_us);
  void prune_events(const Retention& retention);
  // Later entries get sequences above `sequence`.
  void skip_sequences(std::uint64_t sequence);
  // The same, for sequences that may belong to the entries of a gap, so a page with them has_gap.
  void skip_lost_sequences(std::uint64_t sequence);
  // Later entries get sequences above all that a lost history of the city can have issued.
  // With the time of a record, every history of the log makes the same jump.
  void add_sequence_jump(JumpCause cause, std::optional<std::int64_t> time_us = std::nullopt);
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] bool has_webhook(const std::string& name);
  // Returns the webhook's cursor; that of a new one starts after the latest entry.
  [[nodiscard]] std::uint64_t register_webhook(const std::string& name,
                                               std::optional<std::uint64_t> first_cursor = {});
  // Returns the cursor before the latest skip_lost_sequences, unless any webhook is registered.
  // Such a restore may have lost the names too.
  [[nodiscard]] std::optional<std::uint64_t> find_lost_webhook_cursor();
  void set_webhook_cursor(const std::string& name, std::uint64_t sequence);

  // HistoryEraser describes these. Call purge_file right after a commit.
  void apply_erasures(const ErasureList& list);
  void set_city_start(CityStart city);
  void add_erased_names(const ErasureList& list) { eraser_.add_names(list); }
  void erase_character(ObjectId character);
  void release_key(ObjectId owner, bool may_be_character);
  [[nodiscard]] bool purge_file(const std::set<ObjectId>& characters) {
    return eraser_.purge_file(characters);
  }
  [[nodiscard]] const ErasureProgress& get_erasure_progress() const {
    return eraser_.get_progress();
  }

  // Whether the file is of an earlier release, and take_opening_totals has not been called for it.
  [[nodiscard]] bool has_unchecked_totals() const { return has_unchecked_totals_; }
  // As compute_opening_totals. Add the result before the next commit.
  [[nodiscard]] std::optional<Entry> take_opening_totals(const CityState& city);

  // Whether the file had a schema version below 4 when this writer opened it.
  [[nodiscard]] bool is_migrated() const { return is_migrated_; }
  [[nodiscard]] bool has_changes() const { return is_in_transaction_; }
  void commit(const std::map<ShardId, ShardCursor>& cursors);

 private:
  void begin_transaction();

  bool is_migrated_;
  Database database_;
  Statement insert_entry_;
  Statement insert_participant_;
  Statement insert_key_;
  Statement insert_movement_;
  StashLedger stashes_;
  EventBudget budget_;
  CauseTracker causes_{database_};
  HistoryEraser eraser_{database_};
  std::int64_t movement_byte_count_;
  std::uint64_t last_sequence_;
  bool has_unchecked_totals_ =
      database_.query_integer("SELECT count(*) FROM unchecked_totals") != 0;
  bool is_in_transaction_ = false;
};

}  // namespace nimbara::history
