// This shard's answers to the RecoveryReconciler of another.
#pragma once

#include "authority/authority.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {

// Returns the page of objects that follows query.after_object.
[[nodiscard]] proto::ObjectListAnswer list_objects(const Authority& authority, ShardId requester,
                                                   const proto::ObjectListQuery& query);

}  // namespace nimbara::shard
