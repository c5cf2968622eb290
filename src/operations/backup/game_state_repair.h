// The part of a cut's repair that needs game state, which is opaque to the log.
#pragma once

#include "authority/repair/cut_repair.h"

namespace nimbara::backup {

// Cancels the links and vacates the seats of which repair_cut has kept only one side, marks the
// pending returns of lost transfers, and adds the placements of lost edits to cut.losses.
// `surviving_definition` is that of shard 0 before the repair.
void repair_game_state(const proto::WorldDefinition& surviving_definition, RepairedCut& cut);

}  // namespace nimbara::backup
