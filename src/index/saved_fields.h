// Reads single values from an object's serialized state sections, and parses nothing else.
#pragma once

#include <string_view>
#include <vector>

#include "protocol/content.pb.h"

namespace nimbara {

// As game::get_type_name. The result refers to `data`.
[[nodiscard]] std::string_view read_type_name(const proto::ObjectData& data);

// Queries omit a service character, and no on_create runs for it.
[[nodiscard]] bool is_service_character(const proto::ObjectData& data);
// `name` is that of an on_create, or "" for the unnamed ones.
[[nodiscard]] bool has_run_creation(const proto::ScriptState& state, const std::string& name);
// Returns whether the object has run the on_create handlers with `names`, or never runs one. Those
// are as in IndexQuery.creation_names.
using CreationNames = google::protobuf::RepeatedPtrField<std::string>;
[[nodiscard]] bool read_is_initialized(const proto::ObjectData& data, const CreationNames& names);

// Returns the value that a script reads once the object is awake, unless it needs a migration.
[[nodiscard]] proto::Value read_saved_field(const proto::ObjectData& data,
                                            const proto::FieldDefinition& field);
// Likewise for each field of `type`, in one pass.
[[nodiscard]] std::vector<proto::Value> read_saved_fields(const proto::ObjectData& data,
                                                          const proto::TypeDefinition& type);

}  // namespace nimbara
