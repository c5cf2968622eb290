// Reads and validates scenario files.
#pragma once

#include <filesystem>
#include <string_view>

#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// Both throw std::runtime_error that names the line and the key of the first defect: a syntax
// error, an unknown or missing key, a wrong type, a bad reference or an impossible count.
[[nodiscard]] Scenario parse_scenario(std::string_view text);
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& file);

}  // namespace nimbara::bench
