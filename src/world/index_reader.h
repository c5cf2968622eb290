// The indexes of a type in world files.
#pragma once

#include "protocol/content.pb.h"
#include "world/section.h"

namespace nimbara::world {

// Reads the table `indexes`. `type` has its kind and fields.
void read_index_definitions(Section& section, proto::TypeDefinition& type);

}  // namespace nimbara::world
