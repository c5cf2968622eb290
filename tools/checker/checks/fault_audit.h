// Measures each injected fault, and checks the promises about failover and ownership.
#pragma once

#include "tools/checker/checks/samples.h"

namespace nimbara::bench {

struct FaultMeasurements {
  // Both are absent unless the fault stops or isolates a simulation node.
  std::optional<double> owned_object_count;
  std::optional<double> object_recovery_ms;
  std::optional<double> replica_rebuild_s;
};

// Returns one element per element of context.faults.
[[nodiscard]] std::vector<FaultMeasurements> audit_faults(const RunContext& context,
                                                          SampleSet& samples);

}  // namespace nimbara::bench
