// One object as the checks of a view need it: its versions with their public details, its owners,
// and for a character its client's gateways and observable inputs.
#pragma once

#include "tools/checker/driver/audits.h"

namespace nimbara::bench {

// Returns a compressed frame. Calls may run concurrently.
[[nodiscard]] std::string make_extract(const RunContext& context, const ObservableInputs& inputs,
                                       ObjectNumber number);

// Appends the objects to `timeline`, which has the city's batches, in the city's order. Appends
// the clients that `history` lacks. Returns one element per client of `history`. Throws
// std::invalid_argument for a malformed extract.
[[nodiscard]] ObservableInputs load_extracts(const std::vector<std::string>& extracts,
                                             Timeline& timeline, History& history);

}  // namespace nimbara::bench
