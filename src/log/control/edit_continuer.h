// Saves the further records of a large edit if `apply` has stopped in between. Until the last one,
// no on_create can run.
#pragma once

#include "authority/apply/authority.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

// Lives for one leadership.
class EditContinuer {
 public:
  EditContinuer(const Authority& authority, RecordProposer& proposer)
      : authority_(authority), proposer_(proposer) {}

  [[nodiscard]] Instant poll(Instant now);

 private:
  const Authority& authority_;
  RecordProposer& proposer_;
  std::uint64_t seen_version_ = 0;
  Instant proposal_time_;       // The maximum once the change after seen_version_ is proposed.
  bool is_continuing_ = false;  // It has proposed the previous change too.
};

}  // namespace nimbara::shard
