#include "operations/history/service/history_writer.h"

#include <algorithm>
#include <utility>

#include "core/containers.h"
#include "operations/history/database/container_search.h"
#include "operations/history/database/entry_rows.h"
#include "operations/history/database/schema.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/opening_totals.h"

namespace nimbara::history {
namespace {

// The row's other columns and its index entry.
constexpr std::int64_t movement_row_overhead_byte_count = 64;
// Bounds one transaction after the retention was lowered.
constexpr int max_pruned_row_count = 50'000;

template <typename Id>
std::optional<Id> to_nullable(Id id) {
  return id == Id{} ? std::nullopt : std::optional(id);
}

std::optional<std::string_view> to_nullable(const std::string& text) {
  return text.empty() ? std::nullopt : std::optional<std::string_view>(text);
}

}  // namespace

HistoryWriter::HistoryWriter(const std::filesystem::path& database_file)
    : is_migrated_(predates_version_4(database_file)),
      database_(open_for_writing(database_file)),
      insert_entry_(database_.prepare("INSERT INTO entries VALUES "
                                      "(?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,"
                                      "NULL,NULL,NULL,?,?,?)")),
      insert_participant_(database_.prepare("INSERT INTO participants VALUES (?,?,?)")),
      insert_key_(database_.prepare(
          "INSERT OR IGNORE INTO keys SELECT ?1, ?2, max(?3, coalesce(max(time_us) + 1, ?3)) "
          "FROM keys WHERE key = ?2")),
      insert_movement_(database_.prepare("INSERT INTO movement VALUES (NULL,?,?,?,?,?)")),
      stashes_(database_),
      budget_(database_),
      movement_byte_count_(database_.query_integer("SELECT byte_count FROM movement_size")),
      last_sequence_(database_.query_integer("SELECT sequence FROM last_sequence")) {}

std::map<ShardId, ShardCursor> HistoryWriter::read_cursors() {
  std::map<ShardId, ShardCursor> cursors;
  Statement rows =
      database_.prepare("SELECT shard, log_id, log_index, time_us, movement_index FROM shards");
  while (rows.step()) {
    cursors[rows.get_integer<ShardId>(0)] = {rows.get_integer<std::uint64_t>(1),
                                             rows.get_integer<LogIndex>(2), rows.get_integer(3),
                                             rows.get_integer<LogIndex>(4)};
  }
  return cursors;
}

void HistoryWriter::add_entry(const Entry& entry) {
  begin_transaction();
  const auto get_column = [&]<typename Value>(Value Location::*member) {
    return entry.location ? std::optional<Value>(*entry.location.*member) : std::nullopt;
  };
  budget_.close_dropped_ranges(last_sequence_);
  const std::uint64_t sequence = ++last_sequence_;
  insert_entry_.run(
      sequence, entry.shard, entry.log_id, entry.log_index, entry.ordinal, entry.time_us,
      entry.is_transfer, entry.name, get_column(&Location::instance), get_column(&Location::x_m),
      get_column(&Location::y_m), get_column(&Location::z_m), to_nullable(entry.actor.id),
      to_nullable(entry.action), to_nullable(entry.arguments), to_nullable(entry.payload),
      to_nullable(entry.audience), to_nullable(entry.item.id), to_nullable(entry.item_name),
      to_nullable(entry.source.id), to_nullable(entry.source_root.id),
      to_nullable(entry.destination.id), to_nullable(entry.destination_root.id), entry.balance,
      entry.quantity, to_nullable(entry.message), entry.stack_offset, to_nullable(entry.item_type),
      format_contents(entry), entry.transaction_index);
  eraser_.redact_new_entry(entry, sequence);
  stashes_.apply_entry(entry, sequence);

  HashSet<ObjectId> listed_ids{ObjectId{}};
  std::vector<ObjectId> ids;
  const auto add_participant = [&](ObjectId id) {
    if (!listed_ids.insert(id).second) return;
    insert_participant_.run(id, sequence, entry.time_us);
    ids.push_back(id);
  };
  for (const Party* party : {&entry.actor, &entry.item, &entry.source, &entry.source_root,
                             &entry.destination, &entry.destination_root}) {
    add_participant(party->id);
  }
  if (entry.is_transfer && entry.related_ids.size() > max_listed_content_count) {
    insert_participant_.run(unlisted_contents_marker, sequence, entry.time_us);
    return;
  }
  std::ranges::for_each(entry.related_ids, add_participant);
  if (!entry.is_transfer) budget_.charge_entry(entry, sequence, ids);
}

void HistoryWriter::add_dropped_event(const Entry& event) {
  begin_transaction();
  budget_.mark_event_dropped(event, last_sequence_ + 1);
}

void HistoryWriter::add_key(ObjectId object, const std::string& key, std::int64_t time_us) {
  begin_transaction();
  if (eraser_.admit_key(object, key, time_us)) insert_key_.run(object, key, time_us);
}

void HistoryWriter::apply_erasures(const ErasureList& list) {
  begin_transaction();
  eraser_.apply_list(list);
}

void HistoryWriter::set_city_start(CityStart city) {
  begin_transaction();
  eraser_.set_city_start(city);
}

void HistoryWriter::erase_character(ObjectId character) {
  begin_transaction();
  eraser_.erase_character(character);
}

void HistoryWriter::release_key(ObjectId owner, bool may_be_character) {
  begin_transaction();
  eraser_.release_key(owner, may_be_character);
}

std::int64_t HistoryWriter::read_latest_entry_time_us() {
  return database_.query_integer("SELECT max(time_us) FROM entries");
}

CauseTracker& HistoryWriter::open_causes() {
  begin_transaction();
  return causes_;
}

void HistoryWriter::add_gap(const Gap& gap) {
  begin_transaction();
  database_.prepare("INSERT INTO gaps VALUES (?,?,?,?,?)")
      .run(gap.shard, gap.first_index, gap.last_index, gap.start_us, gap.end_us);
}

void HistoryWriter::extend_last_gap(ShardId shard, std::int64_t min_end_us) {
  begin_transaction();
  database_
      .prepare(
          "UPDATE gaps SET end_us = max(end_us, ?) WHERE rowid = (SELECT max(rowid) FROM gaps "
          "WHERE shard = ?)")
      .run(min_end_us, shard);
}

void HistoryWriter::replace_nodes(const std::vector<KnownNode>& nodes) {
  begin_transaction();
  database_.execute("DELETE FROM nodes");
  Statement insert = database_.prepare("INSERT INTO nodes VALUES (NULL,?,?,?,?)");
  for (const KnownNode& node : nodes) insert.run(node.name, node.state, node.shard, node.time_us);
}

void HistoryWriter::add_movement(const Cell& cell, std::int64_t start_us, std::string_view tracks) {
  begin_transaction();
  insert_movement_.run(start_us, cell.instance, cell.x, cell.y, Blob{tracks});
  movement_byte_count_ += std::ssize(tracks) + movement_row_overhead_byte_count;
}

void HistoryWriter::prune_movement(const Retention& retention, std::int64_t now_us) {
  std::int64_t last_id = 0;
  Statement rows =
      database_.prepare("SELECT id, start_us, length(tracks) FROM movement ORDER BY id LIMIT ?");
  rows.bind(max_pruned_row_count);
  while (rows.step() &&
         (movement_byte_count_ > retention.movement_byte_count ||
          rows.get_integer(1) < now_us - to_microseconds(retention.movement_duration))) {
    last_id = rows.get_integer(0);
    movement_byte_count_ -= rows.get_integer(2) + movement_row_overhead_byte_count;
  }
  rows.reset();
  if (last_id == 0) return;
  begin_transaction();
  database_.prepare("DELETE FROM movement WHERE id <= ?").run(last_id);
}

void HistoryWriter::prune_events(const Retention& retention) {
  begin_transaction();
  budget_.drop_excess(retention);
  causes_.drop_old_causes();
}

void HistoryWriter::skip_sequences(std::uint64_t sequence) {
  last_sequence_ = std::max(last_sequence_, sequence);
}

// The jump is empty, because an earlier cursor stays valid.
void HistoryWriter::skip_lost_sequences(std::uint64_t sequence) {
  if (sequence <= last_sequence_) return;
  begin_transaction();
  last_sequence_ = sequence;
  database_.prepare("INSERT INTO sequence_jumps VALUES (?1, ?1, TRUE)").run(sequence);
}

// A city makes less than one entry per microsecond.
void HistoryWriter::add_sequence_jump(JumpCause cause, std::optional<std::int64_t> time_us) {
  begin_transaction();
  const std::uint64_t previous_sequence = last_sequence_++;
  skip_sequences(time_us.value_or(to_time_us(WallTime::clock::now())));
  database_.prepare("INSERT INTO sequence_jumps VALUES (?,?,?)")
      .run(last_sequence_, previous_sequence, cause == JumpCause::gap);
}

bool HistoryWriter::has_webhook(const std::string& name) {
  return database_.prepare("SELECT 1 FROM webhooks WHERE name = ?").bind(name).step();
}

std::optional<std::uint64_t> HistoryWriter::find_lost_webhook_cursor() {
  Statement row = database_.prepare(
      "SELECT sequence - 1 FROM sequence_jumps WHERE is_gap AND previous_sequence = sequence AND "
      "NOT EXISTS (SELECT 1 FROM webhooks) ORDER BY sequence DESC LIMIT 1");
  return row.step() ? std::optional(row.get_integer<std::uint64_t>(0)) : std::nullopt;
}

std::uint64_t HistoryWriter::register_webhook(const std::string& name,
                                              std::optional<std::uint64_t> first_cursor) {
  begin_transaction();
  database_.prepare("INSERT OR IGNORE INTO webhooks VALUES (?, ?)")
      .run(name, first_cursor.value_or(last_sequence_));
  Statement row = database_.prepare("SELECT sequence FROM webhooks WHERE name = ?");
  return row.bind(name).step() ? row.get_integer<std::uint64_t>(0) : 0;
}

void HistoryWriter::set_webhook_cursor(const std::string& name, std::uint64_t sequence) {
  begin_transaction();
  database_.prepare("UPDATE webhooks SET sequence = ? WHERE name = ?").run(sequence, name);
}

std::optional<Entry> HistoryWriter::take_opening_totals(const CityState& city) {
  begin_transaction();
  database_.execute("DELETE FROM unchecked_totals");
  has_unchecked_totals_ = false;
  return compute_opening_totals(database_, city);
}

void HistoryWriter::commit(const std::map<ShardId, ShardCursor>& cursors) {
  begin_transaction();
  budget_.extend_dropped_ranges(last_sequence_);
  database_.execute("DELETE FROM shards");
  Statement update = database_.prepare("INSERT INTO shards VALUES (?,?,?,?,?)");
  for (const auto& [shard, cursor] : cursors) {
    update.run(shard, cursor.log_id, cursor.log_index, cursor.time_us, cursor.movement_index);
  }
  database_.prepare("UPDATE movement_size SET byte_count = ?").run(movement_byte_count_);
  database_.prepare("UPDATE last_sequence SET sequence = ?").run(last_sequence_);
  database_.execute("COMMIT");
  is_in_transaction_ = false;
}

void HistoryWriter::begin_transaction() {
  if (!std::exchange(is_in_transaction_, true)) database_.execute("BEGIN IMMEDIATE");
}

}  // namespace nimbara::history
