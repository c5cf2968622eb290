// The values that a custom field can have.
#pragma once

#include "protocol/content.pb.h"

namespace nimbara {

inline constexpr std::string_view character_type_name = "character";

// Returns whether `value` has the type of `field`, after any lossless numeric conversion of it.
[[nodiscard]] bool convert_to_field_type(const proto::FieldDefinition& field, proto::Value& value);
// Returns the value of an object that has not saved `field`.
[[nodiscard]] proto::Value get_implicit_value(const proto::FieldDefinition& field);

}  // namespace nimbara
