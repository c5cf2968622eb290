// Repairs a tombstone that a forced recovery has made wrong: it redirects it to the shard that has
// the root, or retires it if none has. Lookups would otherwise wait without a limit.
#pragma once

#include "log/districts/object_searcher.h"

namespace nimbara::shard {

class LostRootDetector {
 public:
  LostRootDetector(const Authority& authority, ObjectSearcher& searcher, RecordProposer& proposer)
      : authority_(authority), searcher_(searcher), proposer_(proposer) {}

  // A search starts once the lookups of a departed root have repeated for a second.
  void record_lookup(ObjectId id, Instant now);
  [[nodiscard]] Instant poll(Instant now);

 private:
  struct Lookup {
    Epoch epoch{};  // Of the tombstone.
    Instant search_time;
    Instant last_request_time;
    bool was_absent = false;  // In the previous search.
  };

  // Returns 0 unless a tombstone names another shard.
  [[nodiscard]] Epoch get_departure_epoch(ObjectId id) const;
  // Returns true once the search has a final result.
  bool advance_search(ObjectId id, Lookup& lookup, Instant now);
  void redirect_tombstone(ObjectId id, Epoch epoch, ShardId shard);

  const Authority& authority_;
  ObjectSearcher& searcher_;
  RecordProposer& proposer_;
  std::map<ObjectId, Lookup> lookups_;
  Instant next_poll_time_;
};

}  // namespace nimbara::shard
