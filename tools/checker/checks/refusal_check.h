// Checks that the replay has a cause for the code of each refusal.
#pragma once

#include "tools/checker/evidence/findings.h"
#include "tools/checker/evidence/timeline.h"
#include "tools/history/history.h"

namespace nimbara::bench {

// Returns whether `saved`, a refusal, has a cause. The answer about a target of another owner may
// describe any state from `send_batch`, which is not after the action's send, until the refusal.
// Otherwise it reports P3, or P23 if the target had another owner in `send_batch`.
bool check_refusal(const Timeline& timeline, ObjectId actor, const SavedAction& saved,
                   BatchNumber send_batch, Findings& findings);

// Checks a client's refusals without comparing its clock with the log's. The shards' wall times
// must be from one clock.
void check_untimed_refusals(const ClientHistory& client, const Timeline& timeline,
                            Findings& findings);

// Returns whether `saved` is a refusal by the gateway's rate limit, and the client's earlier
// actions can have used all of that limit. Each reached the gateway between its send and its
// result.
[[nodiscard]] bool is_above_rate_limit(const ClientHistory& client, const Timeline& timeline,
                                       const SavedAction& saved, Instant send_time);

// Returns whether the code can end the wait for a shard that does not answer.
[[nodiscard]] bool is_timeout_code(std::uint32_t code);

// Returns the action's target, or the seller of a scripted offer that it accepts.
[[nodiscard]] ObjectId get_other_party(const Timeline& timeline, ObjectId actor,
                                       const proto::Action& action);

}  // namespace nimbara::bench
