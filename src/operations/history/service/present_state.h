// A second copy of the city's state, which does not wait for stopped shards.
//
// The history stops at an import whose source record it can't read while that shard is down. This
// copy continues from there, so that the staff tools work in the other districts. It is no
// consistent cut: an object that has crossed the border of a stopped district may be in two shards,
// or only in a released group.
#pragma once

#include "operations/history/database/entry.h"
#include "operations/history/follower/city_follower.h"
#include "operations/history/service/indexer.h"

namespace nimbara::history {

class PresentState final : private LogConsumer {
 public:
  PresentState(Environment& environment, const CityFollower& ordered_follower,
               const CityState& ordered_state);

  [[nodiscard]] CityFollower& get_follower() { return follower_; }
  [[nodiscard]] CityState& get_state() { return state_; }
  // Writes the later entries to a new provisional database. The history must have committed.
  void start_indexer(storage::FileSystem& file_system,
                     const std::filesystem::path& history_directory, const Retention& retention);
  // Returns null before start_indexer.
  [[nodiscard]] Indexer* find_indexer() { return indexer_ ? &*indexer_ : nullptr; }
  // Returns the `staff_outcome` events since the last call, without sequences.
  [[nodiscard]] std::vector<Entry> take_staff_outcomes();

 private:
  void consume_state(ShardId shard, const StreamElement& element) override;
  void consume_entry(ShardId shard, const StreamElement& element,
                     const proto::Record& record) override;

  void note_entry(const Entry& entry);

  CityState state_;
  CityFollower follower_;
  std::optional<Indexer> indexer_;
  std::vector<Entry> staff_outcomes_;
};

}  // namespace nimbara::history
