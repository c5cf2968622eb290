// The scripts of a world directory.
#pragma once

#include "script/bindings/validation.h"
#include "world/source_files.h"
#include "world/validation_error.h"

namespace nimbara::world {

// Adds the scripts among `files` to `content`, in the order of their paths, and loads them as a
// simulation node would. `content` has its types and zones. Returns World::create_handler_counts.
script::HandlerCounts add_scripts(const SourceFiles& files, proto::Content& content,
                                  std::vector<ValidationError>& errors);

}  // namespace nimbara::world
