// The characters of a scenario that never log in.
#pragma once

#include "protocol/record.pb.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// Adds them to world.dormant_groups, with ascending ids that follow those of world.objects.
void add_offline_characters(const Scenario& scenario, proto::CreateWorld& world);

}  // namespace nimbara::bench
