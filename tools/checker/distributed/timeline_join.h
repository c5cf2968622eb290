// Completes a shard's timeline with what only the other shards' replays have.
#pragma once

#include "tools/checker/distributed/mailbox.h"
#include "tools/checker/evidence/check_scope.h"

namespace nimbara::bench {

// Adds the objects that were ever linked to one of `objects`, directly or indirectly.
void add_linked_objects(const Timeline& timeline, HashSet<ObjectNumber>& objects);

// Afterwards `timeline` has every version of these objects: those of the scope, those that were
// ever in its shard or visible in its district, `observers`, the parties of a refusal that needs
// their positions, and the groups of all of them. The positions of other objects are outdated, but
// outside the district. Throws std::runtime_error if the parts' replays differ in their order.
void join_timelines(Timeline& timeline, const CheckScope& scope,
                    const HashSet<ObjectNumber>& observers, const Mailbox& mailbox);

}  // namespace nimbara::bench
