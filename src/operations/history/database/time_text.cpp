#include "operations/history/database/time_text.h"

#include <fmt/chrono.h>
#include <google/protobuf/util/time_util.h>

#include <optional>
#include <regex>

namespace nimbara::history {
namespace {

std::optional<Duration> match_duration(const std::string& text) {
  static const std::regex pattern(R"(([0-9]{1,5}(?:\.[0-9]{1,9})?) ?([smhd]))", std::regex::icase);
  constexpr std::size_t max_text_byte_count = 32;
  std::smatch match;
  if (text.size() > max_text_byte_count || !std::regex_match(text, match, pattern)) return {};
  if (match[2] == "M") {
    throw std::invalid_argument(
        fmt::format("the unit of \"{}\" could mean minutes or months; write {}m for minutes, or a "
                    "number of days, like 30d",
                    text, match.str(1)));
  }
  constexpr std::string_view units = "smhd";
  constexpr std::array unit_seconds{1.0, 60.0, 3'600.0, 86'400.0};
  const auto unit = static_cast<char>(std::tolower(*match[2].first));
  return from_seconds(std::stod(match[1]) * unit_seconds.at(units.find(unit)));
}

}  // namespace

std::string format_time(std::int64_t time_us) {
  const std::chrono::microseconds time(time_us);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::time_t{seconds.count()}),
                     (time - seconds) / 1ms);
}

Duration parse_duration(const std::string& text) {
  if (const auto duration = match_duration(text)) return *duration;
  throw std::invalid_argument(
      fmt::format("\"{}\" is not a duration; expected a form like 90s, 15m, 12h or 7d", text));
}

std::int64_t parse_time(const std::string& text, WallTime now) {
  using google::protobuf::util::TimeUtil;
  if (const auto duration = match_duration(text)) return to_time_us(now - *duration);
  static const std::regex pattern(
      R"((\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d(?:\.\d{1,9})?)? ?(?:Z|UTC|([+-]\d\d:\d\d)))",
      std::regex::icase);
  constexpr std::size_t max_text_byte_count = 64;
  std::smatch match;
  google::protobuf::Timestamp time;
  if (text.size() <= max_text_byte_count && std::regex_match(text, match, pattern) &&
      TimeUtil::FromString(fmt::format("{}T{}{}{}", match.str(1), match.str(2),
                                       match[3].matched ? match.str(3) : ":00",
                                       match[4].matched ? match.str(4) : "Z"),
                           &time)) {
    return TimeUtil::TimestampToMicroseconds(time);
  }
  throw std::invalid_argument(
      fmt::format("\"{}\" is not a time; expected one with its zone, like 2027-01-07T21:30Z or "
                  "2027-01-07T22:30:05+01:00, or an age, like 15m or 2d",
                  text));
}

}  // namespace nimbara::history
