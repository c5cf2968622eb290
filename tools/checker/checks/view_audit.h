// Computes a sampled client's required view from the replay, and compares it with what arrived.
#pragma once

#include "tools/checker/checks/input_audit.h"
#include "tools/checker/evidence/proximity_index.h"

namespace nimbara::bench {

// `observable_inputs` has one element per element of context.clients.
void audit_view(const RunContext& context, const ProximityIndex& proximity_index,
                const std::vector<std::vector<ObservableInput>>& observable_inputs,
                const ClientFacts& observer, SampleSet& samples);

}  // namespace nimbara::bench
