// A position in the feed that is valid in every history of a city.
//
// Each history merges the shards in another order, so the sequences differ. The order within a
// shard is the log's, so a cursor names the last entry of each shard that it has passed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/ids.h"

namespace nimbara::history {

class Database;

struct FeedCursor {
  struct Position {
    std::uint64_t log_id = 0;  // These three are the entry's id.
    LogIndex log_index{};
    std::int64_t ordinal = 0;
    std::int64_t time_us = 0;  // For a history that has no entry of that log.

    bool operator==(const Position&) const = default;
  };

  // That of the issuing history. It only keeps that history from reporting a gap twice.
  std::uint64_t sequence = 0;
  std::map<ShardId, Position> positions;  // It has passed no entry of an absent shard.

  bool operator==(const FeedCursor&) const = default;
};

inline constexpr std::size_t max_cursor_byte_count = 8'192;

// "cSEQUENCE", and "_SHARD.LOG_ID.LOG_INDEX.ORDINAL.TIME_US" for each position, in base 36.
[[nodiscard]] std::string format_feed_cursor(const FeedCursor& cursor);
// Throws std::invalid_argument.
[[nodiscard]] FeedCursor parse_feed_cursor(std::string_view text);

// A FeedCursor in the sequences of one database.
struct LocalCursor {
  std::vector<std::uint64_t> passed_sequences;  // By shard: it has passed the entries up to it.
  std::uint64_t scan_sequence = 0;              // It has passed every entry up to it.
  std::uint64_t gap_sequence = 0;               // Its reader knows of every gap up to it.
};

[[nodiscard]] LocalCursor resolve_feed_cursor(Database& database, const FeedCursor& cursor);
// Returns the cursor that has also passed every entry up to `sequence`.
[[nodiscard]] FeedCursor advance_feed_cursor(Database& database, FeedCursor cursor,
                                             std::uint64_t sequence);

}  // namespace nimbara::history
