// The part of a cut's repair that needs game state, which is opaque to the log.
#pragma once

#include "authority/repair/cut_repair.h"

namespace nimbara::backup {

// Vacates the seats of riders whose link repair_cut has removed, ends the waits for lost levels,
// and adds the placements of lost edits to cut.losses. `surviving_definition` is that of shard 0
// before the repair.
void repair_game_state(const proto::WorldDefinition& surviving_definition, RepairedCut& cut);

}  // namespace nimbara::backup
