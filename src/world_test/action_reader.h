// Converts a test's table to an Action. It follows game.proto by reflection.
#pragma once

#include "protocol/game.pb.h"

namespace nimbara::world_test {

// `value` has the fields of Action, as in {target = shop, buy = {item = coffee}}. Throws
// std::runtime_error for an unknown field, a list field or a value of another type.
[[nodiscard]] proto::Action read_action(const proto::Value& value);

}  // namespace nimbara::world_test
