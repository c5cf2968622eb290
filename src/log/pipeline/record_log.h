// What the shard service needs from the replica that hosts it.
#pragma once

#include <string>
#include <vector>

#include "core/ids.h"
#include "protocol/peer.pb.h"

namespace nimbara {

struct Leadership {
  Term term{};
  // This replica leads, has applied every entry of earlier terms, and is not handing over.
  bool is_leader = false;
  std::vector<std::string> replica_addresses;
  bool operator==(const Leadership&) const = default;
};

class RecordLog {
 public:
  virtual ~RecordLog() = default;
  // Appends a serialized proto::Record. While Leadership is unchanged, records are applied in the
  // order proposed and none is lost. Ignored unless Leadership::is_leader.
  virtual void propose(std::string record) = 0;
  // Returns whether the last proposal of the current term has an index that is not applied yet.
  [[nodiscard]] virtual bool has_unapplied_proposals() const = 0;
  // Sets `replicas` and `is_checkpoint_in_progress`, and adds the slow replicas.
  virtual void describe_replication(proto::Status& status) const = 0;
  // Starts or continues the removal of a member; answers proto::RemoveReplica on any replica.
  [[nodiscard]] virtual proto::RemoveReplicaReply remove_replica(const std::string& address) = 0;
};

}  // namespace nimbara
