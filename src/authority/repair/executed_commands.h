// Keeps a staff command from running twice: lost records have executed it, and its goods have
// reached another shard.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "authority/repair/kept_effects.h"
#include "protocol/record.pb.h"

namespace nimbara {

// Removes the pending returns whose deliveries `effects` has. For each of its created items, it
// removes the item from one `mint` among `imported_message_ids`, which lost records may have
// consumed, unless one of its consumed messages accounts for the item.
void remove_executed_commands(std::span<proto::ShardState> states, const KeptEffects& effects,
                              const std::set<std::uint64_t>& imported_message_ids,
                              std::vector<std::string>& repairs);

}  // namespace nimbara
