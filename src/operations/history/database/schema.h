// The tables of the history database, which docs/operations/history.md introduces. PRAGMA
// user_version is the schema version. Times are microseconds since 1970, and positions are in
// metres.
//
// - entries: sequence; shard, log_id, log_index, ordinal, transaction_index (in its record);
//   time_us (indexed); is_transfer, name; instance, x, y, z; actor, action; arguments, payload,
//   audience (JSON); item, item_name, item_type; source, source_root, destination,
//   destination_root; balance, quantity, message; stack_offset (the units that the destination
//   stack had); contents (JSON arrays of id, name, type, quantity and balance). Entries before
//   version 4 have depositors, fields_digest and content_digests instead of item_type, contents and
//   transaction_index.
// - participants: object, sequence, time_us. A transfer of a container with over 128 contents has
//   one row for object 0 instead of theirs.
// - keys: object, key, time_us.
// - movement: start_us, instance, cell_x, cell_y (128 m), and tracks, a MovementWindow.
// - gaps: shard, first_index, last_index, start_us, end_us.
// - stash_totals: stash, is_cash, item_name, player; stored_count, taken_count, returned_count;
//   first_deposit_sequence, last_sequence. Of the entries before version 4, they count no contents
//   of bags, and no stash that had received only cash.
// - stash_withdrawals: stash, sequence, time_us.
// - dropped_ranges: source (of event_sources), and the first and last sequence of its dropped
// events.
// - unchecked_totals: has a row from the migration until the check of opening_totals.h.
// - last_migrated_sequence: the entries up to it have no cause that an on_create or a timer passed
// on.
// - erased_characters: object, is_purged.
//
// The other tables have the service's cursors and counters.
//
// Another history of the same logs may number entries differently after a gap, or if it merges
// several shards. So the sequences jump to the wall clock's microseconds at each gap and, with
// several shards, at each start. A reader's cursor of a lost history then skips nothing, or
// is refused: after the wall clock was set back, it is beyond the end or inside a later jump.
#pragma once

#include "operations/history/database/sqlite.h"

namespace nimbara::history {

inline constexpr int schema_version = 6;

// Returns whether `file` exists and has a schema version below 4.
[[nodiscard]] bool predates_version_4(const std::filesystem::path& file);

// Creates the tables in a new file, and migrates an older one. Both throw std::runtime_error for a
// newer schema version.
[[nodiscard]] Database open_for_writing(const std::filesystem::path& file);
// Starts a read transaction, so that the connection sees one snapshot. Version 1 suffices for
// an object's history, keys, gaps and progress, which are read without the service.
[[nodiscard]] Database open_for_reading(const std::filesystem::path& file);

}  // namespace nimbara::history
