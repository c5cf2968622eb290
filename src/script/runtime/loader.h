// Runs a world's scripts in a new sandbox.
#pragma once

#include "script/bindings/handler_table.h"
#include "script/bindings/validation.h"
#include "script/sandbox/sandbox.h"

namespace nimbara::script {

// Returns what validate_scripts returns. Without errors, everything in `sandbox` is frozen.
[[nodiscard]] std::vector<LoadError> load_scripts(Sandbox& sandbox, HandlerTable& handlers,
                                                  const game::Content& content,
                                                  const Budget& budget);

}  // namespace nimbara::script
