// The objects that the log itself creates: the initial world and registered characters.
#pragma once

#include "objects/object_store.h"
#include "protocol/record.pb.h"

namespace nimbara {

// Both throw Rejection, and also check a restored checkpoint. The store has no unused element.
void check_definition(const proto::WorldDefinition& definition);
void check_references(const ObjectStore& store);

// Returns the objects of `world` with their first grants. Throws Rejection if it is inconsistent.
[[nodiscard]] ObjectStore load_initial_world(const proto::CreateWorld& world);

// Returns a dormant character whose id has `counter`.
[[nodiscard]] Object make_registered_character(const proto::WorldDefinition& definition,
                                               std::uint32_t counter);

}  // namespace nimbara
