// Batches: fencing, then all of the changes or none.
#pragma once

#include "authority/apply/grant_assigner.h"

namespace nimbara {

class BatchApplier : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void apply_batch(proto::Session& session, const proto::SessionRecord& record,
                   const OperationObserver& observer);

 private:
  [[nodiscard]] std::vector<HandoffGroups> check_seals(SessionId session,
                                                       const proto::Batch& batch) const;
  void commit_transactions(const StoreEditor& editor, Tick tick);
};

}  // namespace nimbara
