// The state of a replica, as its leader reports it to operators.
#pragma once

#include <string>

#include "protocol/peer.pb.h"

namespace nimbara {

[[nodiscard]] inline std::string describe_replica_state(const proto::ReplicaStatus& replica) {
  if (replica.is_leader()) return "leader";
  if (!replica.is_voter()) return "non-voter";
  if (replica.is_unresponsive()) return "unresponsive";
  if (replica.is_sync_stalled()) return "disk-stalled";
  if (replica.is_behind()) return "behind";
  return replica.is_verified() ? "follower" : "unverified";
}

}  // namespace nimbara
