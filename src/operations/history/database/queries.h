// Queries of a history database, which may be in use by the service in this or another process.
#pragma once

#include <filesystem>
#include <functional>
#include <limits>

#include "core/time.h"
#include "operations/history/database/entry.h"
#include "operations/history/database/feed_cursor.h"

namespace nimbara::history {

class Database;

inline constexpr std::size_t max_query_entry_count = 100'000;
inline constexpr std::size_t max_feed_name_count = 64;
inline constexpr Duration max_scene_duration = 15min;
inline constexpr double max_scene_radius_m = 1'000;
inline constexpr std::size_t max_scene_sample_count = 2'000'000;

struct ObjectQuery {
  ObjectId object{};
  std::int64_t since_us = 0;
  // Continues a query, with the sequence of the first entry of its result.
  std::uint64_t before_sequence = std::numeric_limits<std::int64_t>::max();
  std::size_t limit = 100;
  // Those from each stash or trunk after the first deposit of `object` there.
  bool includes_stash_withdrawals = true;
};

struct FeedQuery {
  std::uint64_t after_sequence = 0;
  // Names, or prefixes that end with '*'. Empty selects every entry that is not a transfer.
  std::vector<std::string> names;
  std::size_t limit = 100;
  // Omits the events for a character or a channel's members, and the arguments of every action.
  bool omits_private_text = false;
  // The page ends with the entry at which the payloads, arguments and contents reach this size.
  std::size_t max_text_byte_count = std::size_t{8} << 20U;
  std::optional<FeedCursor> after_cursor{};  // Instead of after_sequence.
};

struct FeedPage {
  std::vector<Entry> entries;
  std::uint64_t next_after_sequence = 0;  // Also advances over entries that are not selected.
  bool has_more = false;
  // A Gap lies between the query's cursor and next_after_sequence, or dropped events of its names
  // may.
  bool has_gap = false;
  bool has_log_gap = false;  // The first of those two causes.
};

struct SceneQuery {
  Location center;  // The distance is horizontal.
  double radius_m = 50;
  std::int64_t start_us = 0;
  std::int64_t end_us = 0;
};

// An object is present from the first sample of a track to its last, and moves linearly between
// samples. An object that leaves and returns, or that jumps, has several tracks.
struct Track {
  struct Sample {
    std::int64_t time_us = 0;
    double x_m = 0;
    double y_m = 0;
    double z_m = 0;
    double heading_degrees = 0;  // Counterclockwise from east.
  };
  Party object;
  std::uint32_t kind = 0;  // proto::Kind
  std::vector<Sample> samples;
};

// Log entries that were trimmed before the service read them.
struct Gap {
  ShardId shard{};
  LogIndex first_index{};
  LogIndex last_index{};
  std::int64_t start_us = 0;  // 0 if the history starts with this gap.
  std::int64_t end_us = 0;
};

// Events of one name that were dropped for their size.
struct DroppedEvents {
  std::string name;
  std::int64_t until_us = 0;
};

// A row of the table `nodes`. The table stores the numbers of the states.
struct KnownNode {
  enum class State : std::uint8_t {
    failed = 0,
    running = 1,
    additional = 2,  // Running, and its start has replaced no node.
    drained = 3,
    changing_shard = 4,
    left_in_gap = 5,  // Failed or drained.
  };
  std::string name;
  State state = State::failed;
  ShardId shard{};
  std::int64_t time_us = 0;  // The time of the change to `state`.

  bool operator==(const KnownNode&) const = default;
};

// Returns them in the order of their latest changes.
[[nodiscard]] std::vector<KnownNode> read_known_nodes(Database& database);

struct Scene {
  std::vector<Track> tracks;
  std::vector<Entry> entries;              // By time.
  std::vector<Gap> gaps;                   // Those that overlap the interval.
  std::vector<Entry> provisional_entries;  // By time; see provisional_history.h.
};

struct ShardProgress {
  ShardId shard{};
  std::uint64_t log_id = 0;
  LogIndex log_index{};  // The history is complete up to it, apart from gaps.
  std::int64_t time_us = 0;
  LogIndex movement_index{};  // As log_index, for movement.
};

class Database;

// Returns whether the history has got a gap after the sequence `cursor`, up to `next_cursor`.
[[nodiscard]] bool has_gap_between(Database& database, std::uint64_t cursor,
                                   std::uint64_t next_cursor);

// Optional queries of the present state, which has keys and objects that the database lacks.
struct StateLookup {
  std::function<ObjectId(const std::string&)> find_key_owner;  // Returns 0 for a free key.
  std::function<bool(ObjectId)> has_object;
};

// Thread-safe: each call reads one snapshot on a connection of its own. Methods throw
// std::invalid_argument for a query past a limit, and std::runtime_error for a database error.
class HistoryReader {
 public:
  // Throws if the file is missing or has a newer schema version.
  explicit HistoryReader(std::filesystem::path database_file);

  [[nodiscard]] const std::filesystem::path& get_file() const { return database_file_; }
  // `text` is an account name, a unique key or a decimal id; "id:12" is always an id, and
  // "account:12" an account. A key that was released and claimed again gives its latest owner.
  // Throws std::invalid_argument if `text` names several objects. An id competes with a name
  // only if its object exists or is in the history.
  [[nodiscard]] std::optional<ObjectId> resolve_object(const std::string& text,
                                                       const StateLookup& state = {}) const;
  // Returns every object that `text` names.
  [[nodiscard]] std::vector<ObjectId> list_named_objects(const std::string& text,
                                                         const StateLookup& state = {}) const;
  // Returns the objects whose account name or key contains `text` in any letter case, by MatchRank
  // and key. Some may have been deleted.
  [[nodiscard]] std::vector<ObjectId> search_keys(const std::string& text) const;
  // Returns the latest `limit` entries that involve the object, oldest first.
  [[nodiscard]] std::vector<Entry> read_object_history(const ObjectQuery& query) const;
  // Returns those that `object` has caused as a player, and those that no player has caused.
  [[nodiscard]] std::vector<DroppedEvents> read_dropped_events(ObjectId object) const;
  // Returns the cursor after which the feed has its latest `entry_count` entries.
  [[nodiscard]] std::uint64_t read_tail_cursor(std::uint64_t entry_count) const;
  [[nodiscard]] FeedPage read_feed(const FeedQuery& query) const;
  // As advance_feed_cursor. With a page's cursor and next_after_sequence, it returns the next
  // one's.
  [[nodiscard]] FeedCursor advance_cursor(FeedCursor cursor, std::uint64_t sequence) const;
  [[nodiscard]] Scene read_scene(const SceneQuery& query) const;
  [[nodiscard]] std::vector<Gap> read_gaps() const;
  // Returns the nodes that have left without a drain, and have neither returned nor been replaced.
  [[nodiscard]] std::vector<KnownNode> read_failed_nodes(std::int64_t now_us) const;
  [[nodiscard]] std::vector<ShardProgress> read_progress() const;

 private:
  std::filesystem::path database_file_;
};

void to_json(nlohmann::json& json, const Gap& gap);
void to_json(nlohmann::json& json, const DroppedEvents& events);
void to_json(nlohmann::json& json, const Scene& scene);

}  // namespace nimbara::history
