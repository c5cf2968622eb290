// Describes a shard's nodes, partitions and objects.
#pragma once

#include "authority/apply/authority.h"
#include "coordinator/coordinator.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// `coordinator` is null on a follower, which knows no loads.
void describe_shard(const Authority& authority, const coordinator::Coordinator* coordinator,
                    const proto::StatusRequest& request, proto::Status& status);

}  // namespace nimbara::shard
