// Finds the applied actions that the console's database lacks, whose idempotency keys are lost.
#pragma once

#include "operations/console/endpoint.h"

namespace nimbara::console {

// Records a gap for the service character of each other database that has acted since this one
// began, or at all if this one has yet to accept a key. It visits every key of the city.
void detect_former_databases(const Backend& backend);

// Records the new gaps, and returns the unacknowledged ones.
[[nodiscard]] std::vector<OperationGap> list_operation_gaps(const Backend& backend);

}  // namespace nimbara::console
