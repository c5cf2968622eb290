// Samples of the whole system: throughput, handoffs, groups, players, bursts and resources.
#pragma once

#include "tools/checker/checks/samples.h"

namespace nimbara::bench {

// Calls for different objects may run concurrently.
void collect_object_samples(const RunContext& context, ObjectNumber object, SampleSet& samples);
void collect_world_samples(const RunContext& context, SampleSet& samples);

}  // namespace nimbara::bench
