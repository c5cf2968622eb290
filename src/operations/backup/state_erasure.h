// Applies erasures to the state of a shard that no node runs.
#pragma once

#include <set>

#include "authority/repair/cut_repair.h"
#include "core/ids.h"
#include "operations/history/follower/city_state.h"
#include "protocol/record.pb.h"

namespace nimbara::backup {

// Returns the other objects that lose their unique keys with `characters`.
[[nodiscard]] std::set<ObjectId> list_personal_key_owners(const std::set<ObjectId>& characters,
                                                          const history::CityState& state);
// Covers every copy of an object: live, dormant, sealed, lent or in a message. `key_owners` is the
// result of list_personal_key_owners, because shard 0 has the keys of the other shards' objects.
void erase_personal_data(const std::set<ObjectId>& characters, proto::ShardState& state,
                         const std::set<ObjectId>& key_owners);
// An item on its way to a recovery account may be a copy from before its holder's erasure.
void erase_recovered_items(const std::set<ObjectId>& characters, RepairedCut& cut);
// They refer to the former city's logs. Every saved membership precedes the new city's events.
void erase_membership_versions(proto::ShardState& state);

}  // namespace nimbara::backup
