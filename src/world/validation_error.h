// An error in a world file.
#pragma once

#include <cstddef>
#include <stdexcept>
#include <string>
#include <vector>

namespace nimbara::world {

struct ValidationError {
  std::string file;      // Relative to the world directory.
  std::size_t line = 0;  // From 1; 0 if the cause concerns the whole file.
  std::string cause;
  auto operator<=>(const ValidationError&) const = default;
};

// Returns a heading that starts with `files`, and one line "FILE:LINE: CAUSE" per error, ordered
// by file and line.
[[nodiscard]] std::string format_errors(std::string_view files,
                                        std::vector<ValidationError> errors);

class InvalidWorld : public std::runtime_error {
 public:
  explicit InvalidWorld(std::vector<ValidationError> errors);
};

// Returns `; did you mean "NAME"?` for a candidate close to `name`, and otherwise lists them.
[[nodiscard]] std::string suggest_name(std::string_view name,
                                       const std::vector<std::string>& candidates);

}  // namespace nimbara::world
