// Event payloads and action arguments as JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"

namespace nimbara::history {

struct JsonText {
  std::string text;                  // Empty if the bytes were empty or malformed.
  std::vector<ObjectId> object_ids;  // Those that the value mentions.
};

// Returns the id if `value` is {"object": "ID"}.
[[nodiscard]] std::optional<std::uint64_t> find_object_id(const nlohmann::json& value);
// `bytes` is a serialized proto::Value. An object id becomes {"object": "ID"}, and a table of that
// form gets the further member "table": null.
[[nodiscard]] JsonText convert_value(const std::string& bytes);
// `bytes` is a serialized proto::Action, which gets Protobuf's JSON form apart from the arguments
// of a script. If that exceeds `max_byte_count`, the result has only the target, a script's name
// and object ids, and the start of the rest as the string "truncated". With over 8 objects that
// string is empty, and only `lists_all_objects` lists more than the 8 lowest.
[[nodiscard]] std::string convert_action(const std::string& bytes, std::size_t max_byte_count,
                                         bool lists_all_objects = false);

}  // namespace nimbara::history
