// Makes the users' rows and their characters agree in a city that a restore has read.
#pragma once

#include "operations/history/follower/city_state.h"
#include "operations/history/service/erasure_list.h"

namespace nimbara::backup {

// An erasure in a restored city lists only the characters that its user had there. Returns the
// lines for the other ones that such a user has in `state`.
[[nodiscard]] history::ErasureList list_further_erasures(
    const history::ErasureList& erasures, const std::set<ObjectId>& erased_characters,
    const history::CityState& state, std::int64_t cut_time_us);

// It removes the erased and the lost characters from their users, and applies the pending bans and
// allowlist commands. Where the shards' cuts or losses differ, a row gets its newest copy, and
// queries its characters again.
void reconcile_users(const std::set<ObjectId>& erased_characters, history::CityState& state);

// `state` is any shard's.
void remove_from_rows(const std::set<ObjectId>& characters, proto::ShardState& state);

}  // namespace nimbara::backup
