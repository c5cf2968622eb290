// Tells a player and the world's scripts about a refused pose report.
#pragma once

#include "physics/pose_validator.h"
#include "simulation/writer/partition_writer.h"

namespace nimbara::simulation {

// Emits the event "movement_violation", and queues on_movement_violation. It omits both for a
// locked character.
void report_violation(const SessionContext& context, PartitionWriter& writer, ObjectId character,
                      physics::Violation violation, const proto::Input::Move& report);

}  // namespace nimbara::simulation
