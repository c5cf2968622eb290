// Applies erasures to the state of a shard that no node runs.
#pragma once

#include <set>

#include "authority/repair/cut_repair.h"
#include "core/ids.h"
#include "protocol/record.pb.h"

namespace nimbara::backup {

// Covers every copy of an object: live, dormant, sealed, lent or in a message.
void erase_personal_data(const std::set<ObjectId>& characters, proto::ShardState& state);
// An item on its way to a recovery account may be a copy from before its holder's erasure.
void erase_recovered_items(const std::set<ObjectId>& characters, RepairedCut& cut);
// They refer to the former city's logs. Every saved membership precedes the new city's events.
void erase_membership_versions(proto::ShardState& state);

}  // namespace nimbara::backup
