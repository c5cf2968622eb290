// Unlocks a lent group whose loan a forced recovery has lost. It needs an answer from every shard,
// so a loan in a shard that is down keeps its lock.
#pragma once

#include "log/districts/object_searcher.h"

namespace nimbara::shard {

class LostLoanDetector {
 public:
  LostLoanDetector(const Authority& authority, ObjectSearcher& searcher, RecordProposer& proposer)
      : store_(authority.get_store()), searcher_(searcher), proposer_(proposer) {}

  void handle_applied(const proto::Record& record, const ApplyResult& result, Instant now);
  [[nodiscard]] Instant poll(Instant now);

 private:
  struct Lender {
    Instant search_time;
    bool was_absent = false;  // The loan, in the previous search.
  };

  // Also false for a dormant root, which stays packed.
  [[nodiscard]] bool is_lent(ObjectId id) const;
  void track_root(ObjectId id, Instant now);
  void advance_search(ObjectId id, Lender& lender, Instant now);

  const ObjectStore& store_;
  ObjectSearcher& searcher_;
  RecordProposer& proposer_;
  std::map<ObjectId, Lender> lenders_;
  bool has_scanned_store_ = false;
  Instant next_poll_time_;
};

}  // namespace nimbara::shard
