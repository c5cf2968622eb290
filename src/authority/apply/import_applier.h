// Takes over groups and messages from another shard's outbox.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

class ImportApplier : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void apply_import(const proto::Import& import);

 private:
  [[nodiscard]] std::vector<const proto::SealedGroup*> select_new_groups(
      const proto::Import& import) const;
  [[nodiscard]] proto::SealedGroup renumber_duplicate_items(proto::SealedGroup group);
  void import_group(const proto::SealedGroup& group);
  void import_message(ShardId source, const proto::ForwardedMessage& forwarded);
};

}  // namespace nimbara
