#include "world/validation_error.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace nimbara::world {
namespace {

constexpr std::size_t max_listed_error_count = 100;
constexpr std::size_t max_listed_candidate_count = 24;
constexpr std::size_t max_compared_candidate_count = 256;
constexpr std::size_t max_compared_byte_count = 64;

// Levenshtein distance that ignores the case of ASCII letters.
std::size_t get_edit_distance(std::string_view first, std::string_view second) {
  std::vector<std::size_t> row(second.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : first) {
    std::size_t diagonal = row[0]++;
    for (std::size_t index = 1; index < row.size(); ++index) {
      const bool is_equal =
          std::tolower(letter) == std::tolower(static_cast<unsigned char>(second[index - 1]));
      const std::size_t distance =
          std::min({row[index] + 1, row[index - 1] + 1, diagonal + (is_equal ? 0 : 1)});
      diagonal = std::exchange(row[index], distance);
    }
  }
  return row.back();
}

}  // namespace

std::string format_errors(std::string_view files, std::vector<ValidationError> errors) {
  std::ranges::sort(errors);
  std::string text =
      fmt::format("{} have {} mistake{}:", files, errors.size(), errors.size() == 1 ? "" : "s");
  if (errors.size() > max_listed_error_count) {
    text += fmt::format(" the first {} follow", max_listed_error_count);
    errors.resize(max_listed_error_count);
  }
  for (const auto& [file, line, cause] : errors) {
    text += line == 0 ? fmt::format("\n{}: {}", file, cause)
                      : fmt::format("\n{}:{}: {}", file, line, cause);
  }
  return text;
}

InvalidWorld::InvalidWorld(std::vector<ValidationError> errors)
    : std::runtime_error(format_errors("the world files", std::move(errors))) {}

std::string suggest_name(std::string_view name, const std::vector<std::string>& candidates) {
  if (candidates.empty()) return "; none is defined";
  if (name.size() > max_compared_byte_count || candidates.size() > max_compared_candidate_count) {
    return "";
  }
  const auto get_distance = [&](const std::string& candidate) {
    // A name without its unit suffix is the most common error.
    return candidate.starts_with(fmt::format("{}_", name)) ? 1 : get_edit_distance(name, candidate);
  };
  const std::string& nearest = *std::ranges::min_element(candidates, {}, get_distance);
  if (get_distance(nearest) <= 1 + name.size() / 4) {
    return fmt::format("; did you mean \"{}\"?", nearest);
  }
  if (candidates.size() > max_listed_candidate_count) return "";
  return fmt::format("; expected one of: {}", fmt::join(candidates, ", "));
}

}  // namespace nimbara::world
