// Checks that a login uses a ticket once, and holds its slot until the logout. Only within shard 0
// is the order of a slot's records and its character's records exact.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

void change_player_slots(const proto::ChangePlayerSlots& change, ReplayState& state);
// Call it before `change` is applied to `input`.
void use_ticket(const proto::Operation::ChangeLogin& change, proto::InputState& input,
                ReplayState& state);

}  // namespace nimbara::bench
