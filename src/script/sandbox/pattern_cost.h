// Lua's pattern matcher backtracks without a limit and can't be interrupted, so each call is
// preceded by a dry run that counts its steps.
#pragma once

#include <cstdint>
#include <string_view>

namespace nimbara::script {

enum class PatternSearch : std::uint8_t { first_match, all_matches };

// Returns the steps of a search of `subject` from `start`, or a number above `max_step_count` as
// soon as that is exceeded. The count ends at a malformed part of `pattern`, as Lua's search does.
[[nodiscard]] std::int64_t count_pattern_steps(std::string_view subject, std::size_t start,
                                               std::string_view pattern, bool is_anchored,
                                               PatternSearch search, std::int64_t max_step_count);

}  // namespace nimbara::script
