// A machine's credentials and the log's addresses, as one line of text.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "net/credentials.h"

namespace nimbara {

// How a process reaches the log.
struct JoinToken {
  std::vector<std::string> replica_addresses;
  net::Credentials credentials;
  std::vector<std::vector<std::string>> other_shards;  // The replicas of shard 1 and above.
};

[[nodiscard]] std::string encode_join_token(const JoinToken& token);
// Ignores white space. Throws std::runtime_error if `text` is malformed or for another role.
[[nodiscard]] JoinToken decode_join_token(std::string text, Role expected_role);

}  // namespace nimbara
