// Times and durations as operators read and type them.
#pragma once

#include <algorithm>
#include <string>

#include "core/time.h"

namespace nimbara::history {

[[nodiscard]] inline std::int64_t to_time_us(WallTime time) {
  return to_microseconds(time.time_since_epoch());
}

// A retention must hold by both a record's time and this machine's, since either clock may be
// ahead.
[[nodiscard]] inline std::int64_t limit_to_present(std::int64_t time_us) {
  return std::min(time_us, to_time_us(WallTime::clock::now()));
}

// Returns "2027-01-07T21:30:05.123Z".
[[nodiscard]] std::string format_time(std::int64_t time_us);

// Both throw std::invalid_argument that shows the accepted forms.
// Accepts a number with the unit s, m, h or d, such as "90s" or "1.5h". The unit may be upper case,
// except for the ambiguous M.
[[nodiscard]] Duration parse_duration(const std::string& text);
// Accepts an RFC 3339 time, whose seconds are optional, or a duration before `now`. Returns
// microseconds since 1970.
[[nodiscard]] std::int64_t parse_time(const std::string& text, WallTime now);

}  // namespace nimbara::history
