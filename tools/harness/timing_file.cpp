#include "tools/harness/timing_file.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

namespace nimbara::bench {

std::optional<Duration> read_timing_file(const std::filesystem::path& path,
                                         const std::function<void(const TimingLine&)>& visit_line) {
  std::ifstream file(path);
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  }
  std::optional<Duration> clock_error;
  std::int64_t clock_offset_us = 0;
  std::istringstream fields;
  std::string text;
  TimingLine line;
  // A kill leaves a partial line: at the end of the file, or followed by the restart's '#'.
  for (int line_number = 1; std::getline(file, text) && !file.eof(); ++line_number) {
    if (text.ends_with('#')) continue;
    fields.clear();
    fields.str(text);
    if (!(fields >> line.type >> line.wall_time_us >> line.first_number >> line.second_number)) {
      throw std::runtime_error(fmt::format("{}: line {}: expected a type and three integers",
                                           path.string(), line_number));
    }
    if (line.type == "clock") {
      clock_offset_us = static_cast<std::int64_t>(line.first_number) - line.wall_time_us;
      clock_error = std::max<Duration>(clock_error.value_or(Duration{}),
                                       std::chrono::microseconds(line.second_number));
      continue;
    }
    line.wall_time_us += clock_offset_us;
    visit_line(line);
  }
  return clock_error;
}

}  // namespace nimbara::bench
