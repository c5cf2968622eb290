// The health problems that a shard's leader reports in its status.
#pragma once

#include <string>
#include <vector>

#include "protocol/peer.pb.h"

namespace nimbara::console {

// Returns one line for staff per problem.
std::vector<std::string> list_leader_problems(std::size_t shard, const proto::Status& status);

}  // namespace nimbara::console
