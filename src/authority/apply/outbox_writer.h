// Adds messages and notices for other shards to the outbox, and drops the entries that have
// arrived.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

class OutboxWriter : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void append_to_outbox(ShardId destination, proto::ForwardedMessage forwarded);
  // Skips this shard.
  void send_deletion_notices(ObjectId id, const std::set<ShardId>& shards);
  void apply_release(const proto::Release& release);
};

}  // namespace nimbara
