// What has reached another shard, although the records that sent it are lost.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace nimbara {

struct KeptEffects {
  // Lost records of `shard` have created it.
  struct CreatedItem {
    std::uint64_t id = 0;
    std::uint32_t shard = 0;
    std::uint64_t sender = 0;  // Its holder, or the sender of its message.
    std::string type_name;
    std::int64_t quantity = 0;
  };

  // It does not arrive again, because its target has left `shard` with its effect.
  struct ConsumedMessage {
    std::uint32_t shard = 0;
    std::uint64_t target = 0;
    std::string payload;
  };

  std::set<std::uint32_t> sending_shards;  // Of any group, loan or message.
  std::vector<std::string> payloads;       // Of the messages that are not returned.
  std::set<std::uint64_t> root_ids;        // Of the groups.
  std::vector<CreatedItem> created_items;
  std::vector<ConsumedMessage> consumed_messages;
  bool is_incomplete = false;  // The logs may no longer have a sending of sending_shards.
};

}  // namespace nimbara
