// The recent positions of all characters, at 16 bytes each.
//
// The table has each character's latest sample. A new sample appends the difference to its
// predecessor to one undo log, in which each character's entries form a list. So a step writes
// sequentially, and the expiry only drops the log's start.
#pragma once

#include <boost/container/deque.hpp>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "core/containers.h"
#include "core/geometry.h"
#include "core/ids.h"

namespace nimbara::shard {

struct TrailSample {
  std::int64_t world_time_us = 0;
  Epoch epoch{};
  InstanceId instance{};
  std::optional<Vector3> position;      // Absent while the character is offline.
  std::optional<ShardId> source_shard;  // Present for an import.
  LogIndex index{};                     // The event index of its record.
  bool operator==(const TrailSample&) const = default;
};

class TrailTable {
 public:
  // Returns null if the character has no trail. The pointer is valid until the next change.
  [[nodiscard]] const TrailSample* find_last_sample(ObjectId character) const {
    const auto entry = trails_.find(character);
    return entry == trails_.end() ? nullptr : &entry->second.last_sample;
  }
  // Visits the samples, latest first, until `visit` returns false.
  void visit_samples(ObjectId character,
                     const std::function<bool(const TrailSample&)>& visit) const;

  // The sample's time is no lower than that of any sample that has followed another.
  void add_sample(ObjectId character, const TrailSample& sample);
  void erase_trail(ObjectId character) { trails_.erase(character); }
  // Removes each sample whose successor is not after `time_us`. Returns the characters whose last
  // sample is not after it either.
  [[nodiscard]] std::vector<ObjectId> expire_samples(std::int64_t time_us);

 private:
  struct Trail {
    TrailSample last_sample;
    std::uint64_t entry_number = 0;  // Of the entry with its predecessor; 0 if it has none.
  };
  // A sample, relative to its successor, which has the same epoch and instance.
  struct Entry {
    std::int64_t time_us : 19 = 0;
    std::int64_t x : 15 = 0;
    std::int64_t y : 15 = 0;
    std::int64_t z : 15 = 0;
    std::uint32_t index : 31 = 0;  // With is_whole, the low bits of its number in whole_samples_.
    std::uint32_t is_whole : 1 = 0;
    std::uint32_t distance = 0;  // Back to the entry with its predecessor; 0 if it has none.
  };
  // The numbers of the first entry and the first whole sample that were added at a time.
  struct Mark {
    std::int64_t time_us = 0;
    std::uint64_t entry_number = 0;
    std::uint64_t whole_number = 0;
  };
  using EntryLog = boost::container::deque<
      Entry, void, boost::container::deque_options_t<boost::container::block_bytes<65'536>>>;

  [[nodiscard]] static std::optional<Entry> make_difference(const TrailSample& sample,
                                                            const TrailSample& successor);
  [[nodiscard]] TrailSample restore_sample(const Entry& entry, const TrailSample& successor) const;
  [[nodiscard]] Mark make_end_mark(std::int64_t time_us) const {
    return {time_us, end_entry_number_, first_whole_number_ + whole_samples_.size()};
  }

  HashMap<ObjectId, Trail> trails_;
  EntryLog entries_;
  std::deque<TrailSample> whole_samples_;
  std::deque<Mark> marks_;
  std::uint64_t first_entry_number_ = 1;
  std::uint64_t end_entry_number_ = 1;
  std::uint64_t first_whole_number_ = 0;
};

}  // namespace nimbara::shard
