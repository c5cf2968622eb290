// Maintains proto::LogLineage, from which a log reader learns what a forced recovery has replaced.
#pragma once

#include "core/ids.h"
#include "protocol/codec/rules.h"
#include "protocol/record.pb.h"

namespace nimbara {

// Call it for every record, whatever its verdict.
void extend_lineage(LogIndex index, const proto::Record& record, Rules rules,
                    proto::LogLineage& lineage);

// Call it for a state with which a new log starts, because that log's terms start again.
void restart_terms(proto::ShardState& state);

}  // namespace nimbara
