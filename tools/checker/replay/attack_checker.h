// The damage that the message of an attack may deal. MessageChecker ensures that it is consumed
// once.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

// Call it before the transaction applies. It ignores one in which a script has run.
void check_attack(const ReplayState& state, const proto::Transaction& transaction,
                  const Effects& effects);

}  // namespace nimbara::bench
