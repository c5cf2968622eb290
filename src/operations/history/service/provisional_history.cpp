#include "operations/history/service/provisional_history.h"

#include <map>
#include <set>

#include "operations/history/database/schema.h"
#include "operations/history/service/configuration.h"

namespace nimbara::history {
namespace {

// Returns an empty result without a provisional database, also while the service creates or deletes
// it. Call it before the query of `reader`, which has every entry of a deleted one.
template <typename Query>
auto query_provisional_database(const HistoryReader& reader, const Query& query) {
  using Result = std::invoke_result_t<Query, const HistoryReader&>;
  const std::filesystem::path file =
      get_database_file(get_provisional_directory(reader.get_file().parent_path()));
  if (!std::filesystem::exists(file)) return Result();
  try {
    return query(HistoryReader(file));
  } catch (const std::runtime_error&) {
    return Result();
  }
}

// Drops what the history has too. `progress` is no later than the query of `ordered_entries`.
std::vector<Entry> select_provisional_entries(std::vector<Entry> entries,
                                              const std::vector<ShardProgress>& progress,
                                              const std::vector<Entry>& ordered_entries) {
  if (entries.empty()) return entries;
  std::map<ShardId, LogIndex> indexes;
  for (const ShardProgress& shard : progress) indexes[shard.shard] = shard.log_index;
  for (const Entry& entry : ordered_entries)
    indexes[entry.shard] = std::max(indexes[entry.shard], entry.log_index);
  std::erase_if(entries,
                [&](const Entry& entry) { return entry.log_index <= indexes[entry.shard]; });
  for (Entry& entry : entries) {
    entry.is_provisional = true;
    entry.stash_totals.clear();  // They lack the earlier entries.
  }
  return entries;
}

// Appends the samples that follow the last one of their object in `tracks`.
void append_later_tracks(std::vector<Track> later_tracks, std::vector<Track>& tracks) {
  std::map<ObjectId, std::int64_t> end_times_us;
  for (const Track& track : tracks) {
    std::int64_t& end_us = end_times_us[track.object.id];
    end_us = std::max(end_us, track.samples.back().time_us);
  }
  for (Track& track : later_tracks) {
    std::erase_if(track.samples, [&](const Track::Sample& sample) {
      return sample.time_us <= end_times_us[track.object.id];
    });
    if (!track.samples.empty()) tracks.push_back(std::move(track));
  }
}

}  // namespace

void create_provisional_database(const std::filesystem::path& history_directory) {
  const std::filesystem::path directory = get_provisional_directory(history_directory);
  std::filesystem::remove_all(directory);
  std::filesystem::create_directory(directory);
  Database database = open_for_writing(get_database_file(directory));
  database.prepare("ATTACH ? AS history").run(get_database_file(history_directory).string());
  database.execute(
      "BEGIN; INSERT INTO main.shards SELECT * FROM history.shards; "
      "INSERT INTO main.keys SELECT * FROM history.keys; "
      "INSERT INTO main.causes SELECT * FROM history.causes; "
      "INSERT INTO main.erased_characters SELECT * FROM history.erased_characters; COMMIT");
}

std::optional<ObjectId> resolve_provisional_object(const HistoryReader& reader,
                                                   const std::string& text) {
  return query_provisional_database(
      reader, [&](const HistoryReader& provisional) { return provisional.resolve_object(text); });
}

ObjectHistory read_present_history(const HistoryReader& reader, const ObjectQuery& query) {
  std::vector<Entry> entries;
  if (query.before_sequence == ObjectQuery().before_sequence) {
    entries = query_provisional_database(reader, [&](const HistoryReader& provisional) {
      return provisional.read_object_history(query);
    });
  }
  const auto progress = entries.empty() ? std::vector<ShardProgress>() : reader.read_progress();
  ObjectHistory history{reader.read_object_history(query)};
  history.provisional_entries =
      select_provisional_entries(std::move(entries), progress, history.entries);
  return history;
}

Scene read_present_scene(const HistoryReader& reader, const SceneQuery& query) {
  Scene later = query_provisional_database(
      reader, [&](const HistoryReader& provisional) { return provisional.read_scene(query); });
  Scene scene = reader.read_scene(query);
  scene.provisional_entries =
      select_provisional_entries(std::move(later.entries), {}, scene.entries);
  append_later_tracks(std::move(later.tracks), scene.tracks);
  return scene;
}

}  // namespace nimbara::history
