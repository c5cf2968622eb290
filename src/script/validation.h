// Checks that a world's scripts load. Loading is deterministic, so every node gets the same
// verdict.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/content.pb.h"

namespace nimbara::script {

struct LoadError {
  std::string file;  // Script.name; empty if the error has no position.
  int line = 0;
  std::string message;
};

// Returns the first syntax error of each script or, without any, the first error of their
// execution. Sets each type's migration_versions. `initialized_types` gets the names of the types
// with an on_create handler.
[[nodiscard]] std::vector<LoadError> validate_scripts(
    proto::Content& content, std::set<std::string>* initialized_types = nullptr);

}  // namespace nimbara::script
