// Saves on which position of another shard's log this shard's records may depend.
#pragma once

#include "log/pipeline/session_table.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {

// Call it for every message of another shard, before any component handles that message.
void record_dependency(const proto::ShardMessage& message, const ShardMetadata& metadata,
                       RecordProposer& proposer, SessionTable& sessions);

}  // namespace nimbara::shard
