// The samples that show whether a run had the load that its scenario describes.
#pragma once

#include "tools/checker/checks/samples.h"

namespace nimbara::bench {

// Calls of both for different clients or objects may run concurrently.
void collect_generator_lags(const RunContext& context, const ClientFacts& client,
                            SampleSet& samples);
void collect_steering_steps(const RunContext& context, ObjectNumber object, SampleSet& samples);

}  // namespace nimbara::bench
