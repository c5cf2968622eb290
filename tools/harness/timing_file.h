// Reads a server's timing file, whose format is in monitoring/timing_recorder.h.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "core/time.h"

namespace nimbara::bench {

struct TimingLine {
  std::string type;
  std::int64_t wall_time_us = 0;
  std::uint64_t first_number = 0;
  std::uint64_t second_number = 0;
};

// A line "clock LOCAL_US REFERENCE_US ERROR_US" maps the times after it to a reference clock, and
// is not visited. Returns the largest such error. Throws std::runtime_error for an unreadable or
// malformed file.
std::optional<Duration> read_timing_file(const std::filesystem::path& path,
                                         const std::function<void(const TimingLine&)>& visit_line);

}  // namespace nimbara::bench
