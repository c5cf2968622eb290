// The keys of a type that name its model, clips, attachments, icon and sounds.
#pragma once

#include "protocol/content.pb.h"
#include "world/section.h"

namespace nimbara::world {

// Call it once `type` has its fields. ClientFiles checks the result against the files.
void read_appearance(Section& section, proto::TypeDefinition& type);

}  // namespace nimbara::world
