// Maintains proto::LogLineage, from which a log reader learns what a forced recovery has replaced.
#pragma once

#include "core/ids.h"
#include "protocol/record.pb.h"

namespace nimbara {

// Call it for every record, whatever its verdict.
void extend_lineage(LogIndex index, const proto::Record& record, proto::LogLineage& lineage);

}  // namespace nimbara
