// The samples that show whether a run had the load that its scenario describes.
#pragma once

#include "bench/checker/samples.h"

namespace nimbara::bench {

// Adds the generator's lags and the steering steps.
void collect_load_samples(const RunContext& context, SampleSet& samples);

}  // namespace nimbara::bench
