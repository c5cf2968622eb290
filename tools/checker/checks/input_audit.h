// Measures one client's inputs, stalls, logins and downlink, and checks their promises.
#pragma once

#include "tools/checker/checks/samples.h"

namespace nimbara::bench {

// An input that nearby observers must see.
struct ObservableInput {
  std::size_t round = 0;  // The round of its batch, or of its scheduled time if it was never saved.
  Tick tick{};            // The maximum if it was never saved.
  Instant scheduled_time;
  Instant fault_time;  // RunContext::find_fault_time of its actor or its target.
  // As in the sample of the actor's own latency.
  std::uint8_t category = 0;
  bool is_near_handoff = false;
  bool is_cross_owner = false;
};

// Returns the client's observable inputs in ascending round order.
[[nodiscard]] std::vector<ObservableInput> audit_inputs(const RunContext& context,
                                                        const ClientFacts& client,
                                                        SampleSet& samples);

}  // namespace nimbara::bench
