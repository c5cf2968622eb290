// The characters of a user.
#pragma once

#include "operations/console/endpoint.h"

namespace nimbara::console {

// Ascending by number, including the deleted ones. A district that is down has its last known
// state.
[[nodiscard]] nlohmann::json list_user_characters(const Backend& backend,
                                                  const std::string& account);

// `arguments` has `account`. Without `character`, the user must have only one character, or only
// one that matches `choice`; otherwise it throws std::invalid_argument.
[[nodiscard]] ObjectId resolve_character(const Backend& backend, const nlohmann::json& arguments,
                                         CharacterChoice choice = CharacterChoice::undeleted);

}  // namespace nimbara::console
