// The fields of the stored state for which resharding has a rule. It builds new states, so it would
// otherwise drop a field that is added later.
#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <vector>

namespace nimbara {

// Returns the full names of the fields without a rule, in the messages that are not copied whole.
[[nodiscard]] std::vector<std::string> list_unhandled_fields();

// Throws std::runtime_error if a field of `message` has a value and no rule.
void check_fields_are_handled(const google::protobuf::Message& message);

}  // namespace nimbara
