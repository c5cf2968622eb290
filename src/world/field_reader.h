// Custom fields in world files: their definitions in a type, and their values in a placement.
#pragma once

#include "protocol/content.pb.h"
#include "world/section.h"

namespace nimbara::world {

struct StateSections {
  proto::PublicState public_state;
  proto::ControllerState controller_state;
  proto::ServerState server_state;
};

// Returns the id that the value at `key` names, or 0 after an error.
using ReferenceReader = std::function<std::uint64_t(Section& section, std::string_view key)>;

// Reads `type` and `default`.
[[nodiscard]] proto::FieldDefinition read_field_definition(Section& definition,
                                                           std::size_t max_byte_count);
// Both read the table `fields` of `section`.
void read_field_definitions(Section& section, proto::TypeDefinition& type);
// Stores each value that differs from its default in the section of its visibility. Without
// `read_reference`, a value of an object field is an error.
void read_field_values(Section& section, const proto::TypeDefinition& type, StateSections& state,
                       const ReferenceReader& read_reference);

// Call it once `type` has the fields of all files.
void check_personal_subjects(Section& section, const proto::TypeDefinition& type);
// Reads `key_personal_to`, after the fields.
void read_key_subject(Section& section, proto::TypeDefinition& type);

}  // namespace nimbara::world
