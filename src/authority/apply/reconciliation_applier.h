// Replays the records with which rules version 4 repaired a shard after a forced recovery. Stored
// logs have them, but no leader proposes them.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

class ReconciliationApplier : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void retire_lost_root(const proto::RetireLostRoot& record);
  void discard_duplicates(const proto::DiscardDuplicates& record);
  void redirect_tombstone(const proto::Tombstone& record);
  void restore_references(const proto::RestoreReferences& record);
  void cancel_lost_loan(const proto::CancelLostLoan& record);

 private:
  // Returns null unless the root has left this shard at `epoch`.
  [[nodiscard]] const Tombstone* find_departure(ObjectId id, Epoch epoch) const;
  void close_session(const Object& object);
  void discard_root(const Object& root, ShardId other_shard);
  void recover_contents(ObjectId root);
  void erase_empty_accounts();
  void discard_item(ObjectId id);
  // Call it before the object changes.
  void record_change(ObjectId id);
  void erase_object(ObjectId id);

  HashSet<ObjectId> changed_ids_;
  std::vector<ObjectId> opened_accounts_;
};

}  // namespace nimbara
