// One shard's part of a key lookup, and what follows from it.
//
// Shard 0 names a key's owner, but learns of a deletion in another shard only after that is
// confirmed. So unless shard 0 has the owner, it is verified: every shard is asked about it, and
// the first one that has the owner, or a trace of its deletion, decides. So does a copy in an
// outbox that its destination has yet to import.
#pragma once

#include <functional>

#include "authority/apply/authority.h"
#include "protocol/index.pb.h"

namespace nimbara::shard {

// The trace of a deletion moves at most twice: from a borrower to the lender, and to shard 0. So it
// can't evade this many successive reads of all shards.
inline constexpr int key_verification_round_count = 3;

// Returns whether the object has a key, and is in an outbox entry that was never sent.
using UnsentCheck = std::function<bool(ObjectId)>;

// Shard 0 lists the key's owner. Another shard lists the objects whose keys it has freed, and of
// which shard 0 may not know yet.
[[nodiscard]] proto::ShardPage read_key_page(const Authority& authority,
                                             const proto::IndexQuery& query,
                                             const UnsentCheck& is_unsent);
// Returns whether the page of `shard` shows that `owner` has lost the key.
[[nodiscard]] bool has_freed_key(const proto::ShardPage& page, ShardId shard, ObjectId owner);
// `owner` is 0 for a free key.
[[nodiscard]] proto::IndexPage make_key_page(ObjectId owner);

}  // namespace nimbara::shard
