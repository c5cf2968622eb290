// Proposes the decisions of contested key claims. It refuses a claim only for an owner that has
// existed since the claim's arrival, because the notice of a deletion may be on its way.
#pragma once

#include "log/districts/object_searcher.h"

namespace nimbara::shard {

class KeyClaimDecider {
 public:
  KeyClaimDecider(const Authority& authority, ObjectSearcher& searcher, RecordProposer& proposer)
      : authority_(authority), searcher_(searcher), proposer_(proposer) {}

  void handle_applied(const proto::Record& record) {
    if (record.has_decide_key_claims()) is_record_pending_ = false;
  }
  [[nodiscard]] Instant poll(Instant now);

 private:
  using Decision = proto::DecideKeyClaims::Decision;

  [[nodiscard]] std::optional<Decision> try_decide(const proto::KeyClaimNotice& claim, Instant now);

  const Authority& authority_;
  ObjectSearcher& searcher_;
  RecordProposer& proposer_;
  // By absent owner: from when a second search may free its key.
  HashMap<ObjectId, Instant> confirmation_times_;
  Instant next_poll_time_;
  bool is_record_pending_ = false;
};

}  // namespace nimbara::shard
