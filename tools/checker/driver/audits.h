// The stages that follow the replay. Each covers the scope of its context, so one process may run
// them for the whole city, or several for a part each.
#pragma once

#include "tools/checker/checks/fault_audit.h"
#include "tools/checker/checks/input_audit.h"
#include "tools/checker/driver/stage_runner.h"
#include "tools/checker/evidence/proximity_index.h"

namespace nimbara::bench {

// One element per element of RunContext::clients; empty for a client outside the scope.
using ObservableInputs = std::vector<std::vector<ObservableInput>>;

// Checks that a fault explains each rejected record. It comes first, since the report details only
// the first few violations, and a rejection causes many.
void audit_rejections(const RunContext& context);

// Checks everything that the clients recorded, except their view logs.
[[nodiscard]] ObservableInputs audit_clients(const Scenario& scenario, const RunContext& context,
                                             StageRunner& runner);

// Checks the objects, the partitions and the faults. Returns one element per element of
// context.faults.
[[nodiscard]] std::vector<FaultMeasurements> audit_world(const RunContext& context,
                                                         StageRunner& runner);

// Indexes the objects of the scope and `observers` during the load.
[[nodiscard]] ProximityIndex index_objects(const RunContext& context,
                                           const HashSet<ObjectNumber>& observers,
                                           StageRunner& runner);

// Checks the view logs of the sampled clients.
void audit_views(const RunContext& context, const ObservableInputs& inputs, StageRunner& runner);

}  // namespace nimbara::bench
