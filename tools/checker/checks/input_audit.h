// Measures one client's inputs, stalls, logins and downlink, and checks their promises.
#pragma once

#include "tools/checker/checks/samples.h"

namespace nimbara::bench {

// An input that nearby observers must see.
struct ObservableInput {
  std::size_t round = 0;  // The round of its batch, or of its scheduled time if it was never saved.
  Tick tick{};            // The maximum if it was never saved.
  Instant scheduled_time;
  ObjectNumber target = no_object;
  Sample sample;  // The sample of the actor's own latency.
};

// Returns the client's observable inputs in ascending round order.
[[nodiscard]] std::vector<ObservableInput> audit_inputs(const RunContext& context,
                                                        const ClientFacts& client,
                                                        SampleSet& samples);

}  // namespace nimbara::bench
