// Detour trusts every count and index in a tile, and releases up to 0.5.0 could store damaged ones.
#pragma once

#include <string>

namespace nimbara::level {

// Throws std::runtime_error unless Detour's queries stay within `tile`. Clears the flags of a
// polygon whose detail mesh has no outline, which Detour can't query, so that no search uses it.
void validate_tile(std::string& tile);

}  // namespace nimbara::level
