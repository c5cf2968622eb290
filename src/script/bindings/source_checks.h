// Checks of a script's source text, for errors that Lua reports late or without their cause.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "script/bindings/validation.h"

namespace nimbara::script {

inline constexpr std::string_view renamed_property_message =
    "the property `exists` of an Object is now named `is_accessible`";

// Lua names a non-ASCII character by its first byte. Returns a description of that character if
// `lua_message`, the syntax error of `source`, is about one, and otherwise "".
[[nodiscard]] std::string describe_unexpected_character(std::string_view source,
                                                        std::string_view lua_message);

// Returns an error for each read of `.exists`, unless a script gives a table of its own that key.
// Loading doesn't check this, because a node must load the scripts that its log already has.
[[nodiscard]] std::vector<LoadError> find_renamed_properties(const proto::Content& content);

}  // namespace nimbara::script
