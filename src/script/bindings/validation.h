// Checks that a world's scripts load. Loading is deterministic, so every node gets the same
// verdict.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "game/transaction/content.h"

namespace nimbara::script {

struct LoadError {
  std::string file;  // Script.name; empty if the error has no position.
  int line = 0;
  std::string message;
};

using HandlerCounts = std::map<std::string, std::size_t>;  // By type name.

// Returns the first syntax error of each script or, without any, the first error of their
// execution. Sets untargeted_actions and each type's migration_versions. `create_handler_counts`
// gets the number of unnamed on_create handlers of each type.
[[nodiscard]] std::vector<LoadError> validate_scripts(
    proto::Content& content, HandlerCounts* create_handler_counts = nullptr);
// Returns HandlerTable::list_creation_names by type name, or nothing if the scripts don't load.
[[nodiscard]] std::map<std::string, std::set<std::string>> list_creation_names(
    const game::Content& content);

}  // namespace nimbara::script
