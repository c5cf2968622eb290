// The samples that show whether a run had the load that its scenario describes.
#pragma once

#include "tools/checker/checks/samples.h"

namespace nimbara::bench {

// Calls of all three for different clients or objects may run concurrently.
void collect_generator_lags(const RunContext& context, const ClientFacts& client,
                            SampleSet& samples);
// Counts the inputs that the scenario scheduled during the load, and those that reached the socket
// late or never. `move_input_hz` is that of the client's cohort, or 0 if it is unknown.
void collect_late_inputs(const RunContext& context, const ClientFacts& client, double move_input_hz,
                         SampleSet& samples);
void collect_steering_steps(const RunContext& context, ObjectNumber object, SampleSet& samples);

}  // namespace nimbara::bench
