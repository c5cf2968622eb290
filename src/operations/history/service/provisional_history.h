// While the history waits for a stopped shard, a second database of the same schema has what the
// other shards have saved since. Its entries have no causal order yet, and so no sequences. The
// service deletes it once the history has them.
#pragma once

#include "operations/history/database/queries.h"

namespace nimbara::history {

[[nodiscard]] inline std::filesystem::path get_provisional_directory(
    const std::filesystem::path& history_directory) {
  return history_directory / "provisional";
}

// Replaces the provisional database by one without entries. It gets the cursors, keys, causes and
// erasures that the history has committed.
void create_provisional_database(const std::filesystem::path& history_directory);

struct ObjectHistory {
  std::vector<Entry> entries;
  std::vector<Entry> provisional_entries;  // Only if the query has no before_sequence.
};

// These extend the methods of `reader`. `query.limit` applies to each list.
[[nodiscard]] std::optional<ObjectId> resolve_provisional_object(const HistoryReader& reader,
                                                                 const std::string& text);
[[nodiscard]] ObjectHistory read_present_history(const HistoryReader& reader,
                                                 const ObjectQuery& query);
[[nodiscard]] Scene read_present_scene(const HistoryReader& reader, const SceneQuery& query);

}  // namespace nimbara::history
