// What has reached another shard, although the records that sent it are lost.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace nimbara {

struct KeptEffects {
  bool has_lost_sending = false;      // Of any group, loan or message.
  std::vector<std::string> payloads;  // Of the messages that are not returned.
  std::set<std::uint64_t> root_ids;   // Of the groups.
};

}  // namespace nimbara
