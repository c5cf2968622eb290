// A replica's status as metrics.
#pragma once

#include "core/health_report.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// `status` is the replica's own. Only a leader reports the metrics that need its knowledge.
[[nodiscard]] HealthReport make_health_report(const proto::Status& status);

}  // namespace nimbara::shard
