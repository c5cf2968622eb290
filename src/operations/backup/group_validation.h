// Validates every object of a stored state's dormant groups, which a load by summaries omits.
#pragma once

#include "protocol/record.pb.h"

namespace nimbara::backup {

// Uses one thread per CPU. Throws std::runtime_error.
void validate_dormant_groups(const proto::ShardState& state);

}  // namespace nimbara::backup
